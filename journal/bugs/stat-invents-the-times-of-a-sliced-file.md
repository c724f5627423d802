# `stat` reports the present time while a host may be buffering a slice

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had written slices of one file. Two calls of `stat` on a third gave different times, although nobody had written in between.

**Found by.** Reading the documents, which admit it, and then a test on a lab.

**Cause.** Meta does not hear of writes under a range lease, so it [takes the file to be changing](buffered-slice-leaves-the-times-unchanged.md) for as long as one lasts.

**Fix.** None has been built. Ask the holders for the time of their last write, as is done for the size.

**Test.** `test_the_times_of_a_shared_file_stand_still_while_nobody_writes_it` in `testing/regressions/test_times_and_copies.py` is expected to fail.
