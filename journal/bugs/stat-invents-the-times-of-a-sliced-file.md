# `stat` reports the present time while a host may be buffering a slice

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had written slices of one file. Two calls of `stat` on a third gave different times, although nobody had written in between.

**Found by.** Reading the documents, which admit it, and then a test on a lab.

**Cause.** Meta does not hear of writes under a range lease, so it [took the file to be changing](buffered-slice-leaves-the-times-unchanged.md) for as long as one lasted.

**Fix.** A `stat` asks the holders when they last wrote, and the times change only if an answer is new (`meta/src/volume/slice_times.rs`). A publication says so too.
A holder that has not answered within a second is taken to have written, so that a dead writer holds up no `open` for its whole lease. A new leader sets the times once more.

**Cost.** While slices are buffered, a `stat` or an `open` waits for one query to each of their writers. The calls that arrive during a round of queries share the next.

**Test.** `test_the_times_of_a_shared_file_stand_still_while_nobody_writes_it` in `testing/regressions/test_times_and_copies.py`.
