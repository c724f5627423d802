# A drive that returns after `catena trust` can be overwritten with a write that only it has

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives lose a write in a power cut, but keep a later write to another chunk, which had overtaken it. An operator wrongly says that they are current. The third drive returns, and is refilled from them with no alert.

**Found by.** A review of the documented limits.

**Cause.** The manager compared only the returning drive's newest version with the chain's.

**Fix.** It also compares the runs of versions that the drives have staged. If the returning drive has one that the members lack, or a rollback waits for that drive, it is merged chunk by chunk.

That needs a chain which has not been written since, and members remember their runs for only two chain versions. So at format level 6 the manager stores which versions a trusted chain had skipped, and drives report which versions they have yet to commit.
A drive that returns with a skipped version committed proves the loss. The chain raises `DATA LOSS`, its files are in doubt, and the copy is kept for `catena lost-writes`.

A drive records its commits late, so a write that it has only staged may have been acknowledged too. If the chain resumed on an operator's word, and has been written since, that copy is kept as well.
The status warns that writes may have been lost, and `catena lost-writes` merges or discards the copy. No file is put in doubt, because the operator has vouched for the other drives.
A chain that resumed from a drive with proof of having lost nothing still overwrites such a copy.

**Cost.** The chain pauses for the comparison. The manager stores one more record for a trusted chain that has skipped a version, and a drive's inventory lists its writes in flight.
A write that was refused for lack of space looks committed, and could raise the alert needlessly.
Every power cut under load leaves staged writes. So if a drive returns after `catena trust`, some chains need a spare, or are short of a copy until the operator decides.

**Test.** The three tests whose names begin `a_late_holder` in `crates/manager/src/planner/tests/outages.rs`.
