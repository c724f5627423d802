# A `ZERO_RANGE` that the quota refused had already grown the file

**Status:** partly fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** With the volume at its quota, `fallocate(FALLOC_FL_ZERO_RANGE)` went past the end of a file whose last chunk a snapshot holds.
It gave `EDQUOT`, but the file had grown. The old bytes were intact, and the new ones were zeros. The previous release does the same.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** `crates/client/src/write/holes.rs` grows the file first, so that no append can land in the range and stay there. It then zeroes the range, which needs quota for a copy of the frozen chunk.

**Fix.** The call asks for that quota before it grows the file. It can still fail halfway: if another host uses the file during the call, the owner
gives that quota back, and another writer can take the last of it. The file has then grown, and its old bytes are intact.

**A fix for that was built, and undone.** Since other hosts may have seen the growth, it let the call make its copies all the same. But a snapshot can freeze the range after the call has asked for its quota.
A tester repeated that, and stored 136 MiB under a quota of 20 MiB, which is worse.

**Still open.** Any other failure of the zeroing leaves the growth too, such as `EIO` on a file in doubt. The call could keep its ownership and its quota until it ends, and grow the file last.

**Test.** `test_a_zero_range_that_fails_on_a_file_in_doubt_leaves_the_size_alone` in `testing/regressions/test_times_and_copies.py` is expected to fail.
`test_a_zero_range_that_loses_the_last_quota_to_another_writer_leaves_the_size_alone` is expected to fail.
For the fix: `test_a_zero_range_that_the_quota_refuses_leaves_the_size_alone` in `testing/regressions/test_posix_gaps.py`.
