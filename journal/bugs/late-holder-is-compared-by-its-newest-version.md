# A drive that returns after `catena trust` can be overwritten with a write that only it has

**Status:** partly fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives lose a write in a power cut, but keep a later write to another chunk, which had overtaken it. An operator wrongly says that they are current. The third drive returns, and is refilled from them with no alert.

**Found by.** A review of the documented limits.

**Cause.** The manager compared only the returning drive's newest version with the chain's.

**Fix.** It also compares the runs of versions that the drives have staged. If the returning drive has one that the members lack, or a rollback waits for that drive, it is merged chunk by chunk.

That needs a chain which has not been written since, and members remember their runs for only two chain versions. So at format level 6 the manager stores which versions a trusted chain had skipped, and drives report which versions they have yet to commit.
A drive that returns with a skipped version committed proves the loss. The chain raises `DATA LOSS`, its files are in doubt, and the copy is kept for `catena lost-writes`.

**Cost.** The chain pauses for the comparison. The manager stores one more record for a trusted chain that has skipped a version, and a drive's inventory lists its writes in flight.
A write that was refused for lack of space looks committed, and could raise the alert needlessly.

**Still open.** If the drive has only staged the write, and the chain has been written since, the drive is overwritten with a warning that writes may have been lost. A drive records its commits late, so the write may have been acknowledged.
Every power cut under load leaves staged writes that were never acknowledged, so keeping those copies would leave many chains short of one until an operator decides.

**Test.** `a_late_holder_with_a_write_that_was_overtaken_is_compared_before_it_is_overwritten` and `a_late_holder_that_has_committed_an_overtaken_write_is_kept_after_the_members_have_forgotten_the_gap` in `crates/manager/src/planner/tests/outages.rs`.
`a_late_holder_with_an_overtaken_write_is_kept_although_the_chain_has_been_written` shows what is left.
