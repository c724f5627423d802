# Two drives that lost a write outvote a third whose index is damaged

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives of a chain lost a synced write in a power cut, before the manager had heard of it. The third had the write, but a passing
read error made its index look damaged. The chain resumed from the two. The third opened five seconds later and was overwritten to match them, with no alert.

If the third stayed shut, the chain served the old data, and the drive was reformatted with no warning.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** [Chains did not wait for a damaged drive](chains-waited-for-a-damaged-drive.md), whatever it held, and the manager forgot that such a drive had yet to be compared.

**Fix.** Each checkpoint saves every chain's newest version in a file beside the index. That file and the log tell how far each chain had come on a drive
whose index is lost, and the heartbeat reports it. An unproven chain goes on without the drive only if it has nothing newer than the members. If it has,
or if that cannot be told, the chain waits for `catena trust`, which then warns of writes that are known to be given up. Meanwhile the drive is tried again every
few seconds, and is not reformatted. A drive that a chain went on without stays on record as an absentee, and is compared if it opens.

The newest version is not enough, because writes to different chunks overtake each other: the other two drives can keep the chain's last write and lose an earlier one.
A head numbers its writes consecutively. So each drive also keeps the runs of numbers that it has staged, in the chain's last two versions and up to 64 runs,
and the chain waits if the damaged drive has a number that no member has.

**Cost.** One more small write and sync in each checkpoint, a new file on each drive, which the previous release ignores, and new fields in the heartbeat and in the index's summary.
Chains that were being written when a power cut damaged a drive may now need `catena trust`, because the drive may have staged a write before the others did.
So may a chain whose last writes included one that a full drive refused, and so do all the chains of a drive whose log is damaged.

**Test.** `test_a_write_that_two_drives_lost_is_not_hidden_while_the_third_is_damaged` and its neighbour in `testing/regressions/test_outages.py`,
the three tests of damaged drives in `crates/manager/src/planner/tests/outages.rs`, and `a_drive_without_its_index_tells_its_newest_versions_or_nothing` and
`a_drive_remembers_that_a_write_overtook_another` in `crates/chunks/src/tests/lost_writes.rs`.
