# An asynchronous overwrite gives `EINTR` after a remount

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host overwrote the middle of a file through `io_submit`. The size never changed. Within three remounts, a write gave `EINTR`.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** By reading: the successor's first raise counts every size from 0 as passed, until it has measured the kernel's (`mount/src/kernel/sizes.rs`).

**Fix.** The kernel's size is measured before the raise begins. One overwrite still gave `EINTR` after 94 remounts: the thread that raises sizes started before the process could reach its own mount, so the measurement could fail.
That order is now reversed.

**Cost.** None.

**Test.** `test_asynchronous_overwrites_succeed_across_remounts` in `testing/regressions/test_restarts_of_mounts.py`. It seldom meets the second cause by itself.
With a pause of 50 ms patched in after that thread's start, it failed at once with the old order, and passed with the new one.
