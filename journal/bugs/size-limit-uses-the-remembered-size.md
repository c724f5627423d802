# `ulimit -f` and `FIONREAD` go by a size that another host has truncated away

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A job with a limit of 1 MiB appended to a log that another host kept emptying. An append to the empty log was cut short, and the next gave `EFBIG`, whose signal kills most programs.
`FIONREAD` gave 1,000 for a file of 10 bytes.

**Found by.** Running real programs on a lab's mounts.

**Cause.** The remembered size is lowered only for calls that reach the mount (`mount/src/adapter/sizes/mod.rs`). The kernel answers these two by itself.

**Fix.** None has been built. Tell appenders and followers of a truncate, and lower their kernels' sizes before it returns.

**Test.** `test_the_limit_on_file_sizes_does_not_cut_an_append_to_a_log_that_another_host_emptied` and `test_fionread_does_not_count_bytes_that_another_host_has_truncated` in `testing/regressions/test_kernels_own_answers.py` are expected to fail.
