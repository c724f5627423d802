# At the quota, a file that had been in a snapshot could not be overwritten or shortened

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** With no snapshot left in the volume, overwriting one byte gave `EDQUOT`, and so did a truncate that would have freed space.

**Found by.** An independent review of meta.

**Cause.** Chunks stay frozen for ever, and the copy of a frozen chunk was charged even if nothing kept the original.

**Fix.** A request for quota says how much of it is for copies. Meta charges for them only if the file is in a snapshot, has a preserved version, or may share chunks with a restored file.

**Test.** `test_a_quota_allows_changes_to_a_file_whose_snapshot_is_gone` in `testing/regressions/test_snapshot_limits.py`.
