# fsck found no damage in a file whose lost bytes gave an error

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A file was truncated after a backup. After the restore, all but 11 of its bytes gave `EIO`, and `catena fsck --data` said "No damage was found".

**Found by.** An outside tester of backup and restore.

**Cause.** A restore [records the bytes that a shortened chunk lacks](restore-destroyed-bytes-that-survived.md) in the file's record. The check looked only for chunks that are absent.

**Fix.** It also reports the chunks with such bytes as missing, in live files and in snapshots.

**Cost.** None.

**Test.** `test_the_bytes_that_a_truncation_left_are_restored_and_the_rest_give_an_error` in `testing/regressions/test_restores.py`.
