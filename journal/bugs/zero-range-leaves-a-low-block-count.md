# After a `ZERO_RANGE` that grows a sparse file, its host reports too few blocks

**Status:** open. **Kind:** wrong answer. **Area:** other.

**How it showed.** A host zeroed the range from 6 to 9 MiB of a sparse file of 6 MiB. Its `st_blocks` then counted 8 MiB, for as long as it cached the file, and another host's counted 9.
The size, the bytes and the quota were right.

**Cause.** Not fully traced. It probably came with [the fix that gets the quota first](refused-zero-range-grows-the-file.md). That makes the host the file's owner before the file grows,
and an owner grows a file and counts its chunks by itself. We kept that fix, because a wrong size is worse than a low count of blocks.

**Fix.** None. We tried giving up the names lease after the growth, so that the next `stat` would fetch meta's count. The answer did not change.

**Test.** `test_both_hosts_count_the_space_of_a_zero_range_that_grows_a_sparse_file` in `testing/regressions/test_posix_gaps.py` is expected to fail.
It can pass on a slow machine: with a pause of 2 s between two of its calls, the count is often right.
