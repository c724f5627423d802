# At the quota, a file that was once in a snapshot cannot be overwritten or shortened

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** With no snapshot left in the volume, overwriting one byte gave `EDQUOT`, and so did a truncate that would have freed space.

**Cause.** Chunks stay frozen for ever, and the copy of a frozen chunk is charged even if nothing keeps the original.

**Fix.** Not yet attempted. Charge for a copy only if a snapshot still names the chunk.

**Test.** `test_a_quota_allows_changes_to_a_file_whose_snapshot_is_gone` in `testing/regressions/test_snapshot_limits.py`.
