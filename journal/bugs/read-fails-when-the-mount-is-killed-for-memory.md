# A read gives `EIO` when the serving process is killed for memory

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** A read that was in flight failed, where it should be served again by the new process.

**Cause.** The kernel takes a request off its list before it copies the reply. If the OOM killer has already freed the reply's memory, the copy fails
and ends the request.

**Fix.** Not yet attempted. Keep the cache and the read buffers in shared anonymous memory, which the OOM killer does not free early.

**Test.** `test_reads_are_served_again_after_a_kill_for_memory` in `testing/regressions/test_mount_recovery.py`.
