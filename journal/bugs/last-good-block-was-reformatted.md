# The drive with the last good copy of a block was reformatted

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** One drive of a chain was dead, the second stopped at a bad sector of its index, and the third had a corrupt block. The second was reformatted within 14 s, and the block gave `EIO` for good.

**Found by.** A test of damaged indexes beside corrupt blocks, on a lab.

**Cause.** The server decided by itself whether a stopped drive could be reformatted, and asked only whether any chain was unavailable. It would also have destroyed a copy that was preserved for `catena lost-writes`.

**Fix.** [One function of the manager](../destroying-copies.md) decides on every discard and reformat. A chain that is short of copies first has a member read all its chunks back, and the damaged drive is salvaged meanwhile, so that corrupt blocks are repaired from it.

**Cost.** If a chain has no spare, its refill begins only after one member has read the chain once.

**Test.** `test_a_damaged_drive_is_kept_while_it_has_the_only_good_copy_of_a_block` in `testing/regressions/test_damaged_drives.py`, and `a_stopped_drive_is_reformatted_beside_one_copy_only_once_that_has_been_read_back_intact` in `crates/manager/src/planner/tests/repair.rs`.
