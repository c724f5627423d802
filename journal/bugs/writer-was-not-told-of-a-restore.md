# A writer was not told of a restore

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A job's mount stayed up while a restore dropped what the job had synced since the backup. Its next `write`, `fsync` and `close`
succeeded, and the file had zeros in the middle.

**Found by.** An independent review of the control plane.

**Cause.** A client failed descriptors only for a lost write lease, and this writer had given its lease back.

**Fix.** A client compares the volume's era at each join with the last. If it has risen, every descriptor that is open for writing fails. The era is
in the recovery table, so a mount that is replaced during the restore does the same.

**Cost.** A new kind of recovery record, which the previous release passes on.

**Test.** `test_a_writer_without_a_lease_is_told_of_a_restore_even_if_its_mount_crashes_meanwhile` in `testing/regressions/test_restores.py`.
