# After 256 writers of one chunk, a restart of all its servers can give `EIO`

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Once 257 clients had written one chunk, a write failed with `EIO` after a planned stop of one server, although it began
afterwards. So did a write that a server's death interrupted, if 256 others wrote before its retry.

**Cause.** A chunk stores its last 256 writers, to recognise their retries. If a write is in doubt and its writer may have left that list,
the head cannot tell whether it has taken effect.

**Fix.** Each replica keeps in memory the writers that have left its chunks' lists, up to 32,768. Any member that survives can therefore
decide, and the failure of one or two servers gives no error.

What remains: if all of a chain's servers restart, an interrupted write to a chunk with more than 256 recent writers gives `EIO`, and may or
may not have taken effect. Storing every writer would add about 75 KB to each write of a chunk that 3,000 hosts share.

**Cost.** Up to a few MiB of memory for each replica that has such chunks.

**Test.** `test_a_write_after_a_servers_stop_succeeds_in_a_chunk_of_258_writers` and
`test_an_interrupted_write_succeeds_although_258_others_overtake_its_retry` in `testing/regressions/test_server_stalls.py`. In
`crates/chain/tests/scenarios/main.rs`, `a_retry_is_recognised_after_an_outage_however_many_have_written_the_chunk` shows what remains.
