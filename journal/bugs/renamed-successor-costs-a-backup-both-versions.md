# A restore loses both versions of a replaced file whose successor has been renamed

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** After a backup, a rename replaced `latest`, which was then renamed to `final`. After the next sweep and a restore, `final` did not exist, and `latest` was listed and gave `EIO`. Nobody had deleted a file.
[The guide](../../docs/recovery.md#restore-a-backup) says that a file which a rename has replaced is intact. It is, without the second rename.

**Found by.** An outside test of the recovery commands.

**Cause.** A replaced file's chunks were [kept only while its name existed](restore-loses-a-file-replaced-by-rename.md) (`is_kept_for_backups` in `meta/src/tree/backups.rs`), so that a deletion frees them. A rename of the successor counted as its deletion.

**Fix.** A rename copies the records from the old name to the new one (`follow_displaced` in `meta/src/volume/garbage.rs`). An index by name, which is not stored, keeps that from scanning the table.
Our first version moved them, to keep their number down. An outside test showed that a rotation then lost the file: it moves the successor aside, puts a third in its place, and deletes the successor.

**Cost.** The old version's space stays taken until all those names have gone, or for two backups. Only a file's first 64 further names count, because a job that renames each save from one name would add a record for every save.

**Test.** `test_a_replaced_file_is_restored_although_its_successor_has_been_renamed` in `testing/regressions/test_gaps_in_backups.py`, and
`a_file_that_a_rename_replaced_is_kept_until_its_renamed_successor_is_removed` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
