# io_uring sends a refused write 129 times, so its error can take seconds

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A hidden caller's `RWF_NOAPPEND` write through io_uring took 4.5 s to give `EOPNOTSUPP` on a busy machine, where no call should have waited over 3 s. With no fault and little load it took 0.15 s.
The write must use `O_DIRECT` and extend the file. The previous release is as slow.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount [refuses such a write](valid-calls-fail-with-no-fault.md). `io_write` in `io_uring/rw.c` takes `EOPNOTSUPP` to mean that the file cannot be written without blocking, and tries again
up to `APOLL_MAX_RETRY` (128) times. The kernel follows each failure with a truncate, and the mount must judge both requests each time.

**Fix.** Only a hidden caller's write was refused with that error, and such a caller [can no longer open a file](../one-kind-of-mount.md).

**Test.** `test_a_refused_write_through_a_ring_is_not_sent_again_and_again` in `testing/regressions/test_inspected_callers.py`.
