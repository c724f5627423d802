# The status omits files that a restore has lost

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Three files were replaced or punched after a backup, which was then restored. The restore and `catena fsck` listed them, and they gave `EIO`.
After `catena restore finish`, the status said `healthy`, and `doctor` found nothing.

**Found by.** An outside tester of restores.

**Cause.** A deleted chunk needs no record to give an error, so meta keeps none. Only a comparison of the tree with the chains finds it.

**Fix.** From level 6, the restore records each run of lost chunks. Meta drops a row once no file or snapshot has any of its chunks, and the status has the condition `files_lost` while a row is left.

**Cost.** `catena status` exits with 6 after such a restore, until the files are deleted or replaced.

**Test.** `test_the_status_tells_of_files_that_a_restore_has_lost` in `testing/regressions/test_restores.py`.
