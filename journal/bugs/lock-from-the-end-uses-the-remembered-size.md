# Two hosts hold one `fcntl` lock that counts from the end of the file

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts had a log open with `O_WRONLY`. One appended, synced, and locked the next ten bytes with `SEEK_END`. The other's request for the same lock was granted too.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** The kernel converts the range with its remembered size before it asks the mount, and a write-only descriptor does not follow the size (`mount/src/adapter/sizes/following.rs`).

**Fix.** The mount reads the caller's `struct flock`, and converts a range from `SEEK_END` with the file's true size (`mount/src/adapter/lock_ranges.rs`).

That includes a 32-bit program's `fcntl` and `fcntl64`, in each layout of the structure. If the structure cannot be read, the lock fails with `ENOLCK` unless the kernel had the true size.

**What is left to the kernel.** If a negative start reaches back further than the remembered size, the kernel gives `EINVAL`, and grants nothing. It sends no request: `flock64_to_posix_lock` (`fs/locks.c:502-511` in Linux 6.12) adds `i_size_read`,
and refuses a sum below zero before it calls any file system. That takes a write-only descriptor, since any other follows the size. The lock works after an `fstat`.

**Cost.** Each `fcntl` lock, unlock and test inspects its caller, which takes a thread and three reads of `/proc`.

**Test.** `test_two_hosts_cannot_both_lock_the_bytes_after_the_end_of_a_log` and `test_a_32_bit_programs_lock_counts_from_the_true_end` in `testing/regressions/test_kernels_own_answers.py`.
`test_the_kernel_refuses_a_lock_that_starts_before_its_remembered_size` there pins the kernel's part.
