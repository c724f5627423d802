# `ulimit -f` and `FIONREAD` go by a size that another host has truncated away

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A job with a limit of 1 MiB appended to a log that another host kept emptying. An append to the empty log was cut short, and the next gave `EFBIG`, whose signal kills most programs.
`FIONREAD` gave 1,000 for a file of 10 bytes.

**Found by.** Running real programs on a lab's mounts.

**Cause.** The remembered size is lowered only for calls that reach the mount (`mount/src/adapter/sizes/mod.rs`). The kernel answers these two by itself.

**Fix.** A descriptor that is opened with `O_APPEND` under `ulimit -f` [follows](../followed-sizes.md) its file. Its host then lowers the kernel's size before another host's truncate returns.
At first every following appender did so, but that cut the truncates beside one from 297 to 30 in ten seconds.

**What is left.** `FIONREAD` on a host that only reads: `do_vfs_ioctl` in `fs/ioctl.c` answers from `i_size_read`. The limit can also be wrong if it was set after the `open`, or if the serving process has been replaced since.
And the truncate waits for only 250 ms, because the lowering can need a lease that the truncate's host keeps until that call has returned. The size is then too large for a moment longer.

**Cost.** An `open` with `O_APPEND` reads the caller's limits from `/proc`. Under a limit, other hosts' appends then wait for this host as for a reader, which takes up to 11 s if it has died.
Such an appender can now also [meet the inflated size](append-took-the-inflated-size.md), and get `SIGXFSZ` if its serving process crashes during a partition.

**Test.** `test_the_limit_on_file_sizes_does_not_cut_an_append_to_a_log_that_another_host_emptied` in `testing/regressions/test_kernels_own_answers.py`.
`test_fionread_does_not_count_bytes_that_another_host_has_truncated` there is expected to fail.
