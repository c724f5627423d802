# A killed process's write can land in some of its chunks only

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A process was killed while it kept overwriting a file of three chunks with one `pwrite`. In one round of 24, another host read the last write's first and third chunks, and the previous write's second. Each chunk was whole.

**Found by.** An outside check of the clients' record against the promises.

**Cause.** A write to a shared file sends its chunks at once (`client/src/write/shared.rs`), and the kill cancelled each send that had not finished. [The earlier fix](killed-writer-left-part-of-a-write.md) covers only a kill before the write begins.

**Fix.** A write of several chunks first waits, interruptibly, while any of its chains is known to have too few members. From its first send on it ignores the interrupt, also if some chunks must be sent again under another lease.

**Cost.** If a chain stalls or goes down during such a write, its caller [cannot be killed](waiting-callers-cannot-be-killed.md) until that chain takes writes again.

**Test.** `test_a_write_that_is_killed_while_one_of_its_chains_is_slow_is_finished` in `testing/regressions/test_killed_shared_writes.py`. No test forces the wait before the first send, or the second lease.
