# A restore did not list files that were already in doubt

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A backup was taken while a file was in doubt, and then restored. The file gave `EIO` and `catena fsck` named it, but the restore's list of damaged files did not.

**Found by.** An outside tester of restores.

**Cause.** The restore looked only for changes since the backup.

**Fix.** It also asks the restored tree for its verdict on each chunk.

**Test.** `test_a_restore_lists_the_files_that_were_in_doubt_at_the_backup` in `testing/regressions/test_restores.py`.
