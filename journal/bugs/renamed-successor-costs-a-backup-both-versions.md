# A restore loses both versions of a replaced file whose successor has been renamed

**Status:** open. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** After a backup, a rename replaced `latest`, which was then renamed to `final`. After the next sweep and a restore, `final` did not exist, and `latest` was listed and gave `EIO`. Nobody had deleted a file.
[The guide](../../docs/recovery.md#restore-a-backup) says that a file which a rename has replaced is intact. It is, without the second rename.

**Found by.** An outside test of the recovery commands.

**Cause.** A replaced file's chunks are [kept only while its name exists](restore-loses-a-file-replaced-by-rename.md) (`is_kept_for_backups` in `meta/src/tree/backups.rs`), so that a deletion frees them. A rename of the successor counts as its deletion.

**Fix.** None has been built. The record could follow the successor's inode, and pass to each file that replaces that in turn.

**Test.** `test_a_replaced_file_is_restored_although_its_successor_has_been_renamed` in `testing/regressions/test_gaps_in_backups.py` is expected to fail.
