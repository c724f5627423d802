# Two hosts hold one `fcntl` lock that counts from the end of the file

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts had a log open with `O_WRONLY`. One appended, synced, and locked the next ten bytes with `SEEK_END`. The other's request for the same lock was granted too.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** The kernel converts the range with its remembered size before it asks the mount, and a write-only descriptor does not follow the size (`mount/src/adapter/sizes/following.rs`).

**Fix.** The mount reads the caller's `struct flock`, and converts a range from `SEEK_END` with the file's true size (`mount/src/adapter/lock_ranges.rs`).

**What is left.** If a negative start reaches back further than the remembered size, the kernel gives `EINVAL` and sends no request: `flock64_to_posix_lock` in `fs/locks.c` adds `i_size_read`, and refuses a sum below zero.
The kernel's range also stands for a 32-bit program, and for a caller whose memory does not arrive in time.

**Cost.** Each `fcntl` lock, unlock and test inspects its caller, which takes a thread and three reads of `/proc`.

**Test.** `test_two_hosts_cannot_both_lock_the_bytes_after_the_end_of_a_log` in `testing/regressions/test_kernels_own_answers.py`.
`test_a_writer_can_lock_the_last_bytes_that_another_host_has_appended` there is expected to fail.
