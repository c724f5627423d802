# One volume's share of the room gives the others `ENOSPC`

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** On a cluster of 1 GiB, 600 MiB were preallocated in volume 1. The first write in volume 0 gave `ENOSPC`, with 376 MiB free.
With an idle volume 1 down instead, it came with 474 MiB free.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** A volume's share is a third of the free space, less the other volumes' limits and preallocations (`manager/src/planner/room.rs`).
Those limits were computed from a larger pool, and a dead leader's stays for 30 s, which is longer than a write waits.

**Fix.** All volumes share one pool, computed from the free space less every preallocation. A silent leader's limit is [withheld](../withheld-room.md) from the free space before that is divided, and a write that needs those bytes waits for them.

**Cost.** A write or an `fallocate` that needs nearly all the free space waits for up to 30 s after the other leader's death.

**Test.** `test_a_preallocation_in_one_volume_leaves_the_rest_of_the_room_to_another` and `test_an_idle_volume_that_is_down_takes_no_room_from_another` in `testing/regressions/test_room.py`.
