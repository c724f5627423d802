# The status says healthy during an outage, and overstates the free space

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** `catena status` said `healthy` with no meta leader, with 1 KiB free, with a failing snapshot schedule and with one copy. It called chains that served nothing read-only.
With drives of 122 TB, 8 GiB and 8 GiB it showed 37 TiB free.

**Found by.** Trials of an operator's tasks, and of uneven drives.

**Cause.** The verdict counted only the chains' members, and the free space was the sum of the drives'.

**Fix.** One function lists all [conditions](../conditions.md). The free space is [what the chains can take](../room.md).

**Cost.** `catena status` now exits with a status other than 0 when applications are affected.

**Test.** `testing/regressions/test_status.py` and `crates/manager/src/planner/tests/space.rs`.
