# `copy_file_range` gives a short count although the source goes on

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A copy asked for more bytes than its source had. While it ran, a `ZERO_RANGE` or a write extended the source. The copy returned a count that ended at a chunk's edge, where the file had never ended.
In another record the count was the old size, and the bytes included a punch that had come after the growth. The bytes were right each time, and the next call went on from there.

**Found by.** The outside check of the promises, with seed 60109. It takes every short count for the end of the file.

**Cause.** The kernel shortens a copy to its remembered size before it sends the request, and accepts no longer answer:
`count = min(count, size_in - (uint64_t)pos_in);` under `/* Shorten the copy to EOF */` in `generic_copy_file_checks` (`fs/read_write.c`). That check comes before every file system.
The mount cannot supply the bytes from the time of that size. If a write has crossed it, the mount [ends the copy before the last chunk](copy-had-part-of-a-write.md), so that it has no part of that write.

**Fix.** None is possible, other than an error in place of the short count. That would fail programs that work today: `copy_file_range` may always copy less than was asked for, and only a count of 0 means the end of the file.

**Test.** `test_a_copy_that_growth_overtakes_is_short_and_the_next_goes_on` in `testing/regressions/test_seen_sizes.py`.
