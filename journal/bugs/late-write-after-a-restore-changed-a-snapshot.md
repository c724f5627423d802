# After a restore, a late write changed a snapshot

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A host with an unsynced overwrite was frozen during a restore. Another host then took a snapshot. When the first host woke, the
bytes of the file and of the snapshot changed.

**Found by.** An independent review of meta.

**Cause.** A restored file was fenced only before its next write.

**Fix.** Storage servers learn each volume's era from their grants, and refuse writes with an epoch of an earlier one. The restore waits until every
server has learnt of it or has lost its lease. This needs no write to a chain, so a volume can still be restored while chains have one copy.

**Cost.** A restore takes 2.5 s longer. A storage server of the previous release does not make the check.

**Test.** `test_a_host_that_slept_through_a_restore_changes_neither_a_file_nor_a_new_snapshot` in `testing/regressions/test_restores.py`.
