# A restore did not notice a truncation once the file had grown again

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** After a backup, a file of 3 MiB was truncated to 1 MiB, and one byte was written at 3 MiB. The restored file's last 2 MiB were zeros, and neither the restore nor `catena fsck` listed it.
If the file is appended to instead, it has the later bytes there. They are always what the live file last had, as after an overwrite in place.

**Found by.** An outside tester of the operator's commands.

**Cause.** The chunk in which the file ends is trimmed in place, and the drives kept no record of that. A restore noticed only a chunk that was still too short.

**Attempt.** Meta trimmed a chunk that a backup may name by copying it, as it does a frozen one, and kept the old chunk for the backup. That fixed the case above, but we did not keep it:

- On full drives, a truncated file could no longer be extended by `truncate`, because the copy gave `ENOSPC`.
- The zeros remained if the file's last writer had died, as when a job resumes and cuts its log back. That repair must fence the file, and it trims in the same step.

**Fix.** [Each chunk records the epoch in which it last lost bytes that it had](../data-in-doubt.md#restores). At format level 5, a restore puts a chunk in doubt if it has been overwritten since the backup,
or cut and extended again. The chunk gives `EIO` until it is replaced or accepted, and the restore and `catena fsck` list its file.

**Test.** `test_bytes_that_were_truncated_since_the_backup_are_not_restored_as_zeros` and the test after it, in `testing/regressions/test_restores.py`.
