# Two hosts hold one `fcntl` lock that counts from the end of the file

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts had a log open with `O_WRONLY`. One appended, synced, and locked the next ten bytes with `SEEK_END`. The other's request for the same lock was granted too.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** The kernel converts the range with its remembered size before it asks the mount, and a write-only descriptor does not follow the size (`mount/src/adapter/sizes/following.rs`).

**Fix.** None has been built. If the remembered size is out of date, read `l_whence` from the caller.

**Test.** `test_two_hosts_cannot_both_lock_the_bytes_after_the_end_of_a_log` in `testing/regressions/test_kernels_own_answers.py` is expected to fail.
