# After 256 writers of one chunk, a server's stop gives `EIO`

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** Once 257 clients had written one chunk, a write failed with `EIO` after a planned stop of a server, although it began afterwards.
So did a write that a server's death interrupted, if 256 others wrote before its retry.

**Cause.** A chunk remembers its last 256 writers, to recognise their retries. A client treats every refusal as putting its write in doubt, and a
doubtful write of a forgotten writer fails.

**Fix.** Not yet attempted. Let a refusal say that the write never started. Forget a writer only once it has had its answer or lost its lease.

**Test.** `test_a_write_after_a_servers_stop_succeeds_in_a_chunk_of_258_writers` and
`test_an_interrupted_write_succeeds_although_258_others_overtake_its_retry` in `testing/regressions/test_server_stalls.py`.
