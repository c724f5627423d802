# A `ZERO_RANGE` that the quota refuses has already grown the file

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** With the volume at its quota, `fallocate(FALLOC_FL_ZERO_RANGE)` went past the end of a file whose last chunk a snapshot holds.
It gave `EDQUOT`, but the file had grown. The old bytes were intact, and the new ones were zeros. The previous release does the same.

**Cause.** `crates/client/src/write/holes.rs` grows the file first. It then zeroes the whole range, which needs quota for a copy of the frozen chunk.

**Fix.** None has been tried. The part beyond the old end is already zeros, so the call could zero only the rest, and do that first.

**Test.** `test_a_zero_range_that_the_quota_refuses_leaves_the_size_alone` in `testing/regressions/test_posix_gaps.py` is expected to fail.
