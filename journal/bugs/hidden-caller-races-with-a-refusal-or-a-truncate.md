# A hidden caller can race with a refusal or a truncate

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Both races were found by reading. An `RWF_APPEND` can land at a remembered size, if a plain write at that offset is refused at the
same moment. `stat` can give an old size, if a hidden caller stalls in the kernel beside a truncate.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** A refusal clears its offset, so that the repeated write is accepted, and the mount cannot tell that write from the append. It also cannot
see when a hidden caller has left the kernel, and so assumes a time limit.

**Fix.** Hidden callers are [refused from their first call](../one-kind-of-mount.md).

**Test.** `testing/regressions/test_mount_privileges.py`. `test_a_truncate_that_is_slow_to_wake_does_not_lower_the_remembered_size` in `testing/regressions/test_stale_kernel_state.py` has the same race with a visible caller.
