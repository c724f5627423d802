# A volume that was newer than the restored table was erased

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** The chain table was restored from a backup that was older than volume 1. That volume's meta server started on the empty etcd, made
a new volume, and swept all the old one's chunks. A later backup was then refused as another cluster's.

**Found by.** An independent review of the control plane.

**Cause.** Only the manager's store knew which volumes existed.

**Fix.** The drives record every volume's lineage, and a manager learns it from them, so the meta server refuses the empty store. `catena restore
volume --empty` starts a volume that is in no backup again.

**Test.** `test_a_volume_that_is_newer_than_the_restored_table_is_not_made_again` in `testing/regressions/test_old_stores.py`.
