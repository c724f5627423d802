# A lock outlived its `close`

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Just after the holder's `close` had returned, `flock(LOCK_NB)` was refused: in a third of the tries on another host, and in 3% on
the same one. xfstests' generic/478 failed for this reason.

**Found by.** An independent review of the mount; the previous release's documents already admitted it.

**Cause.** The lock is released at FUSE's `RELEASE`, which the kernel sends in the background. The `FLUSH` that `close` does wait for does not say whether it is the last.

**Fix.** Before meta refuses a lock or reports a conflict, it asks the holder's mount. If a descriptor with locks was flushed in the last second, the mount waits out that second for a `RELEASE`.
It answers once its unlocks have reached meta. Meta refuses after 2 s without an answer, as it must for a holder that is frozen or cut off.
It also [first reads what its kernel has queued](busy-host-kept-a-closed-lock.md).

**Cost.** A refusal takes a round trip to the holder, up to 1 s if the holder has just closed a duplicate descriptor, and 2 s if it is silent. A new notice and a new request in protocol 8.

**Test.** `test_a_lock_is_free_once_its_close_has_returned` in `testing/regressions/test_stale_kernel_state.py`.
