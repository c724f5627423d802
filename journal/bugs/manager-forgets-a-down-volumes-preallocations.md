# A new manager forgets the preallocations of a volume that is down

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** 600 MiB were preallocated in volume 1, whose meta server then died with the manager. Volume 0 took all the space, and the preallocated range later gave `ENOSPC`.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** The volumes' claims are only in the manager's memory (`manager/src/planner/room.rs`).

**Fix.** From format level 6 the manager stores each volume's preallocated bytes, and a large `fallocate` waits for that. Its successor counts them until the volume's leader reports.

**Cost.** Up to ten writes to etcd each second for a volume whose preallocations grow.

**Test.** `test_a_preallocation_outlives_a_restart_of_the_manager_while_its_volume_is_down` in `testing/regressions/test_room.py`.
