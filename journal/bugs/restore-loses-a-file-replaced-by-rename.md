# After a restore, a file that was replaced by rename has lost both its versions

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A checkpoint was backed up, and then replaced in the way that the documents advise. After the restore its name gave `EIO`, and the new file did not exist.

**Found by.** Reading the operations guide, which admits it.

**Cause.** The replaced file's chunks are deleted at once, although chunks that a write replaces are kept for backups. The backup does not know the new file.

**Fix.** From level 6, a rename records the chunks of the file that it replaces as replaced chunks, with the name that the file had. They are kept for the last two backups, as a write's are, while that name exists.
A test on a lab broke the first version, which forgot the chunks that a write had replaced before the rename. It also recorded only one of a file's names.
Keeping every deleted file would have been simpler, but then `rm` could not free a full cluster.

**Cost.** Each name that is replaced by rename can hold up to three earlier versions, one for each recent backup, outside any quota. Removing the name frees them at the next sweep.
A file that is deleted first, or truncated and rewritten, is still lost, and listed.

**Test.** `test_a_file_that_was_replaced_by_rename_since_the_backup_keeps_one_of_its_versions` in `testing/regressions/test_restores_beside_writers.py`, and
`a_file_that_a_rename_replaced_is_kept_for_the_last_two_backups_and_only_while_its_name_exists` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
