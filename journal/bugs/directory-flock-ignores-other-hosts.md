# `flock` on a directory does not exclude other hosts

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts held `LOCK_EX` on one directory at the same time.

**Cause.** The kernel grants locks on directories by itself, and sends FUSE no request.

**Fix.** None is known without a change to the kernel. Lock a regular file instead.

**Test.** `test_two_hosts_cannot_both_lock_a_directory` in `testing/regressions/test_stale_kernel_state.py`.
