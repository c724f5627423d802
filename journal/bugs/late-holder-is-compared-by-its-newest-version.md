# A drive that returns after `catena trust` can be overwritten with a write that only it has

**Status:** partly fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives lose a write in a power cut, but keep a later write to another chunk, which had overtaken it. An operator wrongly says that they are current. The third drive returns, and is refilled from them with no alert.

**Found by.** A review of the documented limits.

**Cause.** The manager compared only the returning drive's newest version with the chain's.

**Fix.** It also compares the runs of versions that the drives have staged. If the returning drive has one that the members lack, or a rollback waits for that drive, it is merged chunk by chunk.
That needs a chain which has not been written since. Otherwise the drive is still overwritten: members remember their runs for only two chain versions, and a staged version does not show that the write was acknowledged.

**Cost.** The chain pauses for the comparison.

**Test.** `a_late_holder_with_a_write_that_was_overtaken_is_compared_before_it_is_overwritten` in `crates/manager/src/planner/tests/outages.rs`. `a_late_holder_with_an_overtaken_write_is_kept_although_the_chain_has_been_written` shows what is left.
