# A volume that was started by mistake stops all backups

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A meta server ran for a few seconds with a mistyped `--volume`, which was never grafted. From then on `backup` and `fsck` failed, and the status said that the cluster was unavailable.
No command removes the volume.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** The manager records each volume for good (`manager/src/planner/lineage.rs`), and a backup needs every recorded one.

**Fix.** `catena forget --volume N` leaves a volume that is grafted nowhere out of the status, backups and `fsck`. It deletes nothing, and the volume counts again once a meta server leads it.
Ignoring such a volume without an order would be a guess, because its files cannot be counted while it is down.

**Cost.** It needs level 6.

**Test.** `test_a_volume_that_was_started_by_mistake_and_never_grafted_does_not_stop_backups` in `testing/regressions/test_grafts.py`.
