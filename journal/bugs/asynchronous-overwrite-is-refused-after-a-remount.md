# An asynchronous overwrite gives `EINTR` after a remount

**Status:** partly fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host overwrote the middle of a file through `io_submit`. The size never changed. Within three remounts, a write gave `EINTR`.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** By reading: the successor's first raise counts every size from 0 as passed, until it has measured the kernel's (`mount/src/kernel/sizes.rs`).

**Fix.** The kernel's size is measured before the raise begins.

**What remains.** One overwrite still gave `EINTR`, after 94 remounts. That has not been traced.

**Test.** `test_asynchronous_overwrites_succeed_across_remounts` in `testing/regressions/test_restarts_of_mounts.py`.
