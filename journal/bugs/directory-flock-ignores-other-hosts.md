# `flock` on a directory does not exclude other hosts

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts held `LOCK_EX` on one directory at the same time.

**Cause.** The kernel grants locks on directories by itself, and sends FUSE no request.

**Fix.** None is possible without a change to the kernel. `fuse_dir_operations` in `fs/fuse/dir.c` has neither `flock` nor `lock`, so the system call
falls back on `locks_lock_file_wait`, which touches only the kernel's own list. No reply or mount option selects other operations for a directory, so the mount
can neither grant nor refuse the lock. It sees only the `open`, and treating that as a lock would let just one host list a directory. Lock a regular file instead.

**Test.** `test_two_hosts_cannot_both_lock_a_directory` in `testing/regressions/test_stale_kernel_state.py`.
