# `stat` shows a size in the middle of a write

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A write that spans two chunks extended a file that other hosts also wrote. `stat` could show a size that ends at the boundary
between the chunks.

**Cause.** The size is published for each chunk, and not once for the call.

**Fix.** Not yet attempted. Publish it once, after the call's last chunk.

**Test.** `test_stat_shows_no_size_inside_a_write_that_spans_two_chunks` in `testing/regressions/test_write_guarantees.py`.
