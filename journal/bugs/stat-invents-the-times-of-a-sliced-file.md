# `stat` reports the present time while a host may be buffering a slice

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had written slices of one file. Two calls of `stat` on a third gave different times, although nobody had written in between.

**Found by.** Reading the documents, which admit it, and then a test on a lab.

**Cause.** Meta does not hear of writes under a range lease, so it [takes the file to be changing](buffered-slice-leaves-the-times-unchanged.md) for as long as one lasts.

**Fix.** One was built, and is not included. A `stat` asked each holder for the time of its last write, and the times changed only if an answer was new. The test below then passed.
But each `stat` and `open` of a checkpoint cost a query to every writer. And with those messages, none of the meta simulation's 1,000 seeds caught the planted bug `ReadIgnoresRangeLeases`, so the simulation must first be made to reach that bug more often.

**Test.** `test_the_times_of_a_shared_file_stand_still_while_nobody_writes_it` in `testing/regressions/test_times_and_copies.py` is expected to fail.
