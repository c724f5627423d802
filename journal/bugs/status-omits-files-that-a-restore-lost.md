# The status omits files that a restore has lost

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Three files were replaced or punched after a backup, which was then restored. The restore and `catena fsck` listed them, and they gave `EIO`.
After `catena restore finish`, the status said `healthy`, and `doctor` found nothing.

**Found by.** An outside tester of restores.

**Cause.** A deleted chunk needs no record to give an error, so meta keeps none. Only a comparison of the tree with the chains finds it.

**Fix.** The restore records each inode's missing chunks, at format level 5, and meta forgets them once no layout names them. While any such record or any lost range is left,
the status has the condition `files_lost`, and says `data_lost`. The record does not decide reads, as a lost range would: a chunk that an absent drive brings back is readable at once, although the status counts it until its file is replaced.

**Test.** `test_the_status_tells_of_files_that_a_restore_has_lost` and `test_the_status_tells_of_a_restores_loss_until_the_file_is_replaced` in `testing/regressions/test_restores.py`.
