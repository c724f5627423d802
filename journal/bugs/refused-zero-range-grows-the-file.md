# A `ZERO_RANGE` that the quota refused had already grown the file

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** With the volume at its quota, `fallocate(FALLOC_FL_ZERO_RANGE)` went past the end of a file whose last chunk a snapshot holds.
It gave `EDQUOT`, but the file had grown. The old bytes were intact, and the new ones were zeros. The previous release does the same.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** `crates/client/src/write/holes.rs` grows the file first, so that no append can land in the range and stay there. It then zeroes the range, which needs quota for a copy of the frozen chunk.

**Fix.** The call asks for that quota before it grows the file. If another host uses the file during the call, the owner gives that quota back,
and another writer can take the last of it. The growth cannot be undone, since other hosts may have seen it. So the call then makes its copies
all the same, and succeeds. Meta never refuses a commit for lack of quota.

A full drive can still refuse the zeros after the file has grown. That gives `ENOSPC`, which, as for a write, does not say that nothing has changed.

**Cost.** After that race, the volume can exceed its quota by the frozen chunks in the range, for which the quota had room when the call began.
At most two of the copies hold any bytes.

**Test.** `test_a_zero_range_that_the_quota_refuses_leaves_the_size_alone` and
`test_a_zero_range_that_loses_the_last_quota_to_another_writer_does_all_or_nothing` in `testing/regressions/test_posix_gaps.py`.
