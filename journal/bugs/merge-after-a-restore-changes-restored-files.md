# Drives that return after a volume's restore change its files

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** Files were overwritten and cut after a backup, while one server was down. The other two went down, meta's store was lost, and the operator trusted the older copies and restored the volume. The files read as at the backup.
When the two servers returned, the files and a new snapshot had the later bytes, and a sparse file gave zeros. Nothing was in doubt.

**Found by.** An outside test of the recovery commands.

**Cause.** The restore's survey (`meta/src/restore/survey.rs`) asks once which chunks have changed since the backup, and only the copies that serve can answer. The merge then brings in changes that it never saw.

**Fix.** None has been built for a chain that had only one copy at the restore, or for `catena lost-writes --merge`. Other chains [merge nothing by themselves after a restore](late-staged-write-changed-restored-files.md). Three small fixes were rejected by reading:

- A restore that waits for those drives would make the operator forget them, and so destroy what may be the only copy of writes from before the backup.
- A merge that skips changes in place of an earlier era would skip such writes too, since no drive knows the backup's epoch, and would then end their doubt.
- Putting every chunk of such a chain in doubt makes the whole volume unreadable, and after `catena accept` the merge changes it all the same.

The volume should keep the backup's epoch, and survey the chain again after a merge. Hosts keep a clear verdict until the next rollback, so the merge must announce itself as one, and reads must wait for that survey.

**Test.** `test_drives_that_return_after_a_restore_do_not_change_the_restored_files` in `testing/regressions/test_restores_on_older_copies.py` is expected to fail.
