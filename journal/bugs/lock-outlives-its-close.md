# A lock outlives its `close`

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Just after the holder's `close` had returned, `flock(LOCK_NB)` was refused: in a third of the tries on another host, and in 3% on
the same one. xfstests' generic/478 fails for this reason.

**Cause.** The lock is released at FUSE's `RELEASE`, which the kernel sends in the background.

**Fix.** Not yet attempted. Before refusing a lock, ask the holder's host to serve the releases that its kernel has queued.

**Test.** `test_a_lock_is_free_once_its_close_has_returned` in `testing/regressions/test_stale_kernel_state.py`.
