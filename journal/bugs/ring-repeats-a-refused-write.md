# io_uring sends a refused write 129 times, so its error can take seconds

**Status:** partly fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A hidden caller's `RWF_NOAPPEND` write through io_uring took 4.5 s to give `EOPNOTSUPP` on a busy machine, where no call should have waited over 3 s. With no fault and little load it took 0.15 s.
The write must use `O_DIRECT` and extend the file. The previous release is as slow.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount [refuses such a write](valid-calls-fail-with-no-fault.md). `io_write` in `io_uring/rw.c` takes `EOPNOTSUPP` to mean that the file cannot be written without blocking, and tries again
up to `APOLL_MAX_RETRY` (128) times. The kernel follows each failure with a truncate, and the mount must judge both requests each time.

**Fix.** The mount now treats the repetition as it treats that of an ambiguous write. It raises the remembered size before it refuses, so an append would come again at another offset.
If the same bytes come again at the same offset, they are written there. So the call succeeds at io_uring's second attempt.

**What remains.** A write of 8 MiB or more is still refused every time, since it may be one part of a long call, whose other parts would then be taken for appends.
Only another error would end those attempts, but `EOPNOTSUPP` is what tells a program that the flag does not work. The call changes nothing. Use a descriptor without `O_APPEND`.

**Test.** `test_a_refused_write_through_a_ring_is_not_sent_again_and_again` in `testing/regressions/test_inspected_callers.py`. Its long write is expected to fail on kernels that repeat it.
