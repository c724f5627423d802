# A busy host said that a lock was held after its last close

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** It was found by reading, and reproduced by stopping the mount's threads that receive requests. `flock(LOCK_NB)` on another host was refused after the holder's last close had returned.

**Found by.** A reading of the code; whose is not recorded.

**Cause.** [Meta asks the holder's mount](lock-outlives-its-close.md) before it refuses a lock. The mount assumed that it would have read the `RELEASE` within a second of the `FLUSH`. That is wrong if the caller or the
receiving thread gets no core for that long, or if a mapping has kept the file open. The same assumption could give `EIO` for a change [after a lost lock](call-by-path-ignores-a-lost-lock.md) had been closed.

**Fix.** The kernel queues the `RELEASE` before the last close returns, and hands out requests in order. So before either answer, the mount has the kernel queue an empty `FUSE_NOTIFY_REPLY`, and waits until
that has arrived and every earlier request has been looked at. The second is still waited out, because the kernel holds a `RELEASE` back while all its places for background requests are taken.

As before, meta refuses the lock if the holder is silent for 2 s. The mount also does not wait for its queue while its serving process is being replaced, since the refused call may be holding up the handover.

**Cost.** Each refusal takes one more request between the holder's kernel and its mount.

**Test.** `test_a_lock_is_free_after_its_last_close_although_the_mount_is_slow_to_hear_of_it` in `testing/regressions/test_stale_kernel_state.py`. The `EIO` was not reproduced.
