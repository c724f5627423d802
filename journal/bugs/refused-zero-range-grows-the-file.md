# A `ZERO_RANGE` that the quota refused had already grown the file

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** With the volume at its quota, `fallocate(FALLOC_FL_ZERO_RANGE)` went past the end of a file whose last chunk a snapshot holds.
It gave `EDQUOT`, but the file had grown. The old bytes were intact, and the new ones were zeros. The previous release does the same.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** `crates/client/src/write/holes.rs` grows the file first, so that no append can land in the range and stay there. It then zeroes the range, which needs quota for a copy of the frozen chunk.

**Fix.** The call asks for that quota before it grows the file. It can still fail halfway if another writer takes the last of the quota during the call.

**Test.** `test_a_zero_range_that_the_quota_refuses_leaves_the_size_alone` in `testing/regressions/test_posix_gaps.py`.
