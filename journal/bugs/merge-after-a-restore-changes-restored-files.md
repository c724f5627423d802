# Drives that return after a volume's restore change its files

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** Files were overwritten and cut after a backup, while one server was down. The other two went down, meta's store was lost, and the operator trusted the older copies and restored the volume. The files read as at the backup.
When the two servers returned, the files and a new snapshot had the later bytes, and a sparse file gave zeros. Nothing was in doubt.

**Found by.** An outside test of the recovery commands.

**Cause.** The restore's survey (`meta/src/restore/survey.rs`) asks once which chunks have changed since the backup, and only the copies that serve can answer. The merge then brings in changes that it never saw.

**Fix.** From level 8, the restore stores the backup's epochs for each chain that has copies away (`meta/src/tree/merges.rs`), and has such a chain announce its merges. After each merge the leader surveys the chain again, and puts the restored chunks that were overwritten or cut since the backup in doubt.
Until then it gives no verdict on that chain's restored chunks, and a host's clear verdicts now end at a merge. A server's credentials may inspect a chain's chunks for this, without their data. Chains that take writes also [merge nothing by themselves after a restore](late-staged-write-changed-restored-files.md).
Three smaller fixes were rejected by reading:

- A restore that waits for those drives would make the operator forget them, and so destroy what may be the only copy of writes from before the backup.
- A merge that skips changes in place of an earlier era would skip such writes too, since no drive knows the backup's epoch, and would then end their doubt.
- Putting every chunk of such a chain in doubt makes the whole volume unreadable, and after `catena accept` the merge changes it all the same.

**Cost.** One stored row for each such chain. After a merge, reads of its restored chunks wait for one survey. A chunk that was overwritten after the backup and has been accepted is in doubt again after a merge, which may have changed it once more.
If more than 64 files were being written at the backup, some chunks that were overwritten shortly before it are in doubt too.

**Test.** `test_drives_that_return_after_a_restore_do_not_change_the_restored_files` in `testing/regressions/test_restores_on_older_copies.py`. Meta's simulation has `check_merge_after_restore`, with the planted bugs `MergedOpenWriteServed` and `VerdictBeforeSurvey`. The case of a lone copy that nobody has trusted has no test.
