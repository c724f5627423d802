# A restore loses both versions of a replaced file whose successor has been renamed

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** After a backup, a rename replaced `latest`, which was then renamed to `final`. After the next sweep and a restore, `final` did not exist, and `latest` was listed and gave `EIO`. Nobody had deleted a file.
[The guide](../../docs/recovery.md#restore-a-backup) says that a file which a rename has replaced is intact. It is, without the second rename.

**Found by.** An outside test of the recovery commands.

**Cause.** A replaced file's chunks were [kept only while its name existed](restore-loses-a-file-replaced-by-rename.md) (`is_kept_for_backups` in `meta/src/tree/backups.rs`), so that a deletion frees them. A rename of the successor counted as its deletion.

**Fix.** A rename moves the records from the old name to the new one (`move_displaced` in `meta/src/volume/garbage.rs`), and an exchange swaps them. An index by name, which is not stored, keeps that from scanning the table.
Copying the records would also protect a file whose successor is moved away and deleted while a third takes its name. We chose not to, because a job that renames each save from one name would add a record for every save.

**Cost.** The old version's space now stays taken until the successor is deleted under its new name, or for two backups.

**Test.** `test_a_replaced_file_is_restored_although_its_successor_has_been_renamed` in `testing/regressions/test_gaps_in_backups.py`, and
`a_file_that_a_rename_replaced_is_kept_until_its_renamed_successor_is_removed` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
