# An asynchronous write gave `EIO` because it began where another ended

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A program wrote adjacent pieces of a file that another host had extended, with `io_submit`. The first had 8 MiB, at an old size, and succeeded. The second gave `EIO`, where it should at worst give `EINTR` and be repeated. No release had this bug.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The second write's call had returned, so it was ambiguous. The mount took it for [the rest of an append that had been cut short](refused-long-append-leaves-a-part.md), although it had found the first write to be no append.

**Fix.** A write that is found to be no append does not count as the start of one.

**Test.** `test_a_write_after_one_that_is_known_to_be_no_append_does_not_give_eio` in `testing/regressions/test_inspected_callers.py`.
