# Restoring a later backup gave snapshots with wrong bytes

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** Monday's backup was restored and used, and then Tuesday's. The files in Tuesday's snapshot had other bytes, and were not listed as
damaged.

**Found by.** An independent review of meta.

**Cause.** Monday's tree did not know that the chunks were frozen, so writes patched and trimmed them.

**Fix.** A restore freezes every chunk of the files that it restores. Until `catena restore finish`, no chunk of an earlier era is deleted.

**Cost.** The first write to each restored chunk copies it, as after a snapshot. Deleting a restored file frees no space
on the drives before the restore is finished.

**Test.** `test_a_later_backups_snapshot_is_intact_after_an_earlier_backup_has_been_in_use` in `testing/regressions/test_restores.py`.
