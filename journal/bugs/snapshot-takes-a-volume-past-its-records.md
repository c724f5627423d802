# A snapshot takes a volume so far past its limit on records that writes fail

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A volume had 70% of its records. After a snapshot and a `chmod` of every file, an append to another file gave `ENOSPC`.
A rewrite with `O_TRUNC` emptied its file and then failed.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** Preserved versions are added with no check (`meta/src/volume/attributes.rs`), so the records can double. Writes stop at 125% of the limit.

**Fix.** None has been built. Admit a snapshot only if its members' records would fit twice, or leave preserved versions out of the limit for writes.

**Test.** `test_files_stay_writable_after_a_snapshot_has_doubled_the_volumes_records` in `testing/regressions/test_room.py` is expected to fail.
