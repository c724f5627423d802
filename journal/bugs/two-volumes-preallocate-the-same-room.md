# Two volumes preallocate the same room

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** On a cluster of 1 GiB, `fallocate` of 600 MiB succeeded in each of two volumes. The second file's writes then gave `ENOSPC`, and it kept none of those that had returned.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** A leader grants a preallocation from the manager's last answer, which is up to 0.2 s behind the other volumes (`meta/src/volume/preallocations.rs`).

**Fix.** A preallocation of up to half of what the volume may still promise counts against that limit. A larger one is answered only once the manager has counted it, which it does only if it fits. The first version counted every wish, and an independent reading found that doomed ones could then take all the room.

**Cost.** A large `fallocate` takes about 0.1 s longer, and waits while no manager leads.

**Test.** `test_two_volumes_cannot_preallocate_more_than_the_cluster_has` in `testing/regressions/test_room.py`.
