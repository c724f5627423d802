# A rename that waited through a restore published a short checkpoint

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A backup fell inside a save. The job finished the save, meta's store was lost, and the job's rename waited. After the restore it succeeded, and put 1 MiB of 6 over the previous checkpoint.

**Found by.** An outside test of the recovery commands.

**Cause.** A host that learned of a restore failed only its open descriptors. Waiting calls were sent to the restored volume.

**Fix.** A rename, a link, a removal or a snapshot's deletion by path gives `EIO` if it began before its host learned of the restore. On a mount such a call may be waiting in its walk, which then gives the error.
It may also be waiting in the kernel for the directory's lock. Our first version missed that, so a call is dated by the check of the directory's mode that comes before.

**Cost.** Those calls also fail if the restore lost nothing of theirs, or if they begin in the moment between meta's start and their host's return. So does any waiting lookup whose caller's system call cannot be seen.

**Test.** `test_a_call_that_waited_through_a_restore_publishes_and_removes_nothing` in `testing/regressions/test_late_changes_by_path.py`.
