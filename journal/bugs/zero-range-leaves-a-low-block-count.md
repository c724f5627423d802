# After a `ZERO_RANGE` that grows a sparse file, its host reports too few blocks

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** A host zeroed the range from 6 to 9 MiB of a sparse file of 6 MiB. Its `st_blocks` then counted 8 MiB, for as long as it cached the file, and another host's counted 9.
The size, the bytes and the quota were right.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A shared write binds up to three chunks past the end of the file. The allocated size stops at the file's size, so it hides them, and a later owner worked out the number of chunks from it.
When that owner grew the file into those chunks, it took them for counted already. Ordinary writes did the same, and were then not checked against the quota, for up to 12 MiB in each file.
[The fix that gets the quota first](refused-zero-range-grows-the-file.md) brought the mistake to `ZERO_RANGE`, by making the host the owner before the file grows.

**Fix.** An owner counts the chunks in the layout that it is granted, as meta does.

**Cost.** None.

**Test.** `test_both_hosts_count_the_space_of_a_zero_range_that_grows_a_sparse_file` in `testing/regressions/test_posix_gaps.py`, and
`an_owner_counts_the_chunks_that_shared_writes_have_bound_past_the_end` in `crates/catena/tests/files/quotas.rs`.
