# A rebuild fills the drives, and checkpoints fail

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** With twelve racks 90% full and one of them down, 13 of 40 checkpoint files gave `ENOSPC`.

**Found by.** Stress tests of a nearly full lab.

**Cause.** A spare needed room only for the copy itself.

**Fix.** A spare must keep 4% and its [reserve](../room.md) free, unless the chain is down to one copy or takes no writes.

**Cost.** On a nearly full cluster some chains stay at two copies until there is room. The status says so.

**Test.** `repair_leaves_room_for_checkpoints` and `a_chain_with_one_copy_may_take_the_reserve` in `crates/manager/src/planner/tests/space.rs`.
