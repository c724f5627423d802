# After very many writers of one chunk, a restart of all its servers can give `EIO`

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Once 257 clients had written one chunk, a write failed with `EIO` after a planned stop of one server, although it began
afterwards. So did a write that a server's death interrupted, if 256 others wrote before its retry.

**Found by.** An independent review of the drives and chains; the previous release's documents admitted part of it.

**Cause.** A chunk stored its last 256 writers, to recognise their retries. If a write is in doubt and its writer may have left that list,
the head cannot tell whether it has taken effect.

**Fix.** Each replica keeps in memory the writers that have left its chunks' lists, up to 32,768. Any member that survives can therefore
decide, and the failure of one or two servers gives no error. A chunk also stores 4,096 writers now, so 3,000 hosts get no error even if all its servers restart.

What remains: if all of a chain's servers restart, an interrupted write to a chunk with more than 4,096 recent writers gives `EIO`, and may or
may not have taken effect. Every write copies the list, so it must have some limit.

**Cost.** Up to a few MiB of memory for each replica that has such chunks. A small write to a chunk that 3,000 clients have written took 5 ms and 15 ms, in two runs of 3,000
writes on a busy lab, against 2 ms with a list of 256. Chunks with up to 256 writers are not affected.

**Test.** `test_a_write_after_a_servers_stop_succeeds_in_a_chunk_of_258_writers` and
`test_an_interrupted_write_succeeds_although_258_others_overtake_its_retry` in `testing/regressions/test_server_stalls.py`. In
`crates/chain/tests/scenarios/main.rs`, `a_retry_is_recognised_after_an_outage_although_3000_hosts_have_written_the_chunk` covers the restart, and `a_retry_is_recognised_after_an_outage_however_many_have_written_the_chunk` shows what remains.
