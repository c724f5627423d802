# After a restore, a file that was replaced by rename has lost both its versions

**Status:** open. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A checkpoint was backed up, and then replaced in the way that the documents advise. After the restore its name gave `EIO`, and the new file did not exist.

**Found by.** Reading the operations guide, which admits it.

**Cause.** The replaced file's chunks are deleted at once, although chunks that a write replaces are kept for backups. The backup does not know the new file.

**Fix.** None has been built. Keep a deleted file's chunks until the next backup is complete, within a share of the space.

**Test.** `test_a_file_that_was_replaced_by_rename_since_the_backup_keeps_one_of_its_versions` in `testing/regressions/test_restores_beside_writers.py` is expected to fail.
