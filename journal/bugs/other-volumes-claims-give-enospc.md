# One volume's share of the room gives the others `ENOSPC`

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** On a cluster of 1 GiB, 600 MiB were preallocated in volume 1. The first write in volume 0 gave `ENOSPC`, with 376 MiB free.
With an idle volume 1 down instead, it came with 474 MiB free.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** A volume's share is a third of the free space, less the other volumes' limits and preallocations (`manager/src/planner/room.rs`).
Those limits were computed from a larger pool, and a dead leader's stays for 30 s, which is longer than a write waits.

**Fix.** None has been built. Compute one pool for all volumes, from the free space less every preallocation. Wait while the manager reports free space.

**Test.** `test_a_preallocation_in_one_volume_leaves_the_rest_of_the_room_to_another` and `test_an_idle_volume_that_is_down_takes_no_room_from_another` in `testing/regressions/test_room.py` are expected to fail.
