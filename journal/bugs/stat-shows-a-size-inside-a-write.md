# `stat` showed a size in the middle of a write

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A write that spanned two chunks extended a file that other hosts also wrote. `stat` showed a size that ended at the boundary between the chunks.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The part in a stored chunk was written through, and the part in a hole was buffered under a range lease. Each part raised the size by itself.

**Fix.** A call whose parts would meet past the end of the file is written through as a whole, under one reservation.

**Cost.** The host that writes the end of a shared file can lose its write-behind, if its calls do not begin at chunk boundaries. Writers below the end keep theirs.

**Test.** `test_stat_shows_no_size_inside_a_write_that_spans_two_chunks` in `testing/regressions/test_write_guarantees.py`.
