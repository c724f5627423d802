# A `ZERO_RANGE` that the quota refused had already grown the file

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** With the volume at its quota, `fallocate(FALLOC_FL_ZERO_RANGE)` went past the end of a file whose last chunk a snapshot holds.
It gave `EDQUOT`, but the file had grown. The old bytes were intact, and the new ones were zeros. The previous release does the same.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** `crates/client/src/write/holes.rs` grew the file first, so that no append could land in the range and stay there. It then zeroed the range, which needs quota for a copy of the frozen chunk.

**Fix.** The call zeroes the range as the file's owner, and grows the file last, under the same ownership and in the same commit. So no append can come between, and any failure leaves the size alone.

**Two fixes came before it.** The first asked for the quota before growing the file. That left the growth after any other failure, and when a recall took the quota back.
The second let the call make its copies whatever the quota said. But a snapshot can freeze the range after the call has asked. A test stored 136 MiB under a quota of 20 MiB in that way, so it was undone.

**Cost.** None.

**Test.** `test_a_zero_range_that_fails_on_a_file_in_doubt_leaves_the_size_alone` in `testing/regressions/test_times_and_copies.py`.
`test_a_zero_range_that_the_quota_refuses_leaves_the_size_alone` and `test_a_zero_range_that_loses_the_last_quota_to_another_writer_leaves_the_size_alone` in `test_posix_gaps.py`.
