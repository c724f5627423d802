# `ulimit -f` and `FIONREAD` go by a size that another host has truncated away

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A job with a limit of 1 MiB appended to a log that another host kept emptying. An append to the empty log was cut short, and the next gave `EFBIG`, whose signal kills most programs.
`FIONREAD` gave 1,000 for a file of 10 bytes.

**Found by.** Running real programs on a lab's mounts.

**Cause.** The remembered size was lowered only for calls that reach the mount. The kernel answers these two by itself.

**Fix.** A host that [follows](../followed-sizes.md) a file [lowers its kernel's size](../seen-sizes.md) before another host's truncate returns.
Every descriptor that can read follows, and so does one that is opened with `O_APPEND` under `ulimit -f`.

**The kernel's limit.** Neither call sends a request: `do_vfs_ioctl` (`fs/ioctl.c`) answers `FIONREAD` from `i_size_read`, and `generic_write_checks` (`fs/read_write.c`) takes an append's offset from it before it applies the limit.
No notification lowers that size, and a call that does needs the inode lock. Two cases remain:

- While a program on the follower keeps that lock, the size stays too large. The truncate waits for 250 ms, or for 10 ms if the lock's holder is itself waiting for a round of notices. The size is lowered as soon as the lock is free.
  That limit on the wait is ours, and applies whatever delays the lowering: also a slow meta, an overloaded host, or a lease that the truncate's host keeps until its call has returned. Without it, such a truncate would never end.
- A descriptor that was opened only for writing, before the limit was set, does not follow. The mount is not told of `setrlimit`.

**Cost.** See [the journal](../seen-sizes.md#costs). An `open` with `O_APPEND` reads the caller's limits from `/proc`. Under a limit, other hosts' appends then wait for this host as for a reader, which takes up to 11 s if it has died.

**Test.** `test_the_limit_on_file_sizes_does_not_cut_an_append_to_a_log_that_another_host_emptied` and `test_fionread_does_not_count_bytes_that_another_host_has_truncated` in `testing/regressions/test_kernels_own_answers.py`.
`testing/regressions/test_lowered_sizes.py` has the case of a replaced serving process, and pins the two limits.
