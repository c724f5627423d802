# A snapshot takes a volume so far past its limit on records that writes fail

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A volume had 70% of its records. After a snapshot and a `chmod` of every file, an append to another file gave `ENOSPC`.
A rewrite with `O_TRUNC` emptied its file and then failed.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** Preserved versions are added with no check (`meta/src/volume/attributes.rs`), so the records can double. Writes stop at 125% of the limit.

**Fix.** Changes that only add versions are refused halfway between the limit for creates and that for writes, so existing files stay writable.

**Cost.** Such a `chmod` gives `ENOSPC` at 112% of the limit, and not at 125%.

**Test.** `test_files_stay_writable_after_a_snapshot_has_doubled_the_volumes_records` in `testing/regressions/test_room.py`.
