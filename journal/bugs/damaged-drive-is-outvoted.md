# Two drives that lost a write outvote a third whose index is damaged

**Status:** partly fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives of a chain lost a synced write in a power cut, before the manager had heard of it. The third had the write, but a passing
read error made its index look damaged. The chain resumed from the two. The third opened five seconds later and was overwritten to match them, with no alert.

**Cause.** [Chains do not wait for a damaged drive](chains-waited-for-a-damaged-drive.md), and the manager forgot that such a drive had yet to be compared.

**Fix.** The drive stays on record as an absentee until it has been reformatted or forgotten. If it opens, its newer writes are merged. If the chain has been written
meanwhile, there is an alert or a warning, as for any absentee.

Still open: the chain serves the old data while the drive stays shut, and a drive that fails to open a second time is reformatted, with no warning.
Nothing readable shows the loss then. The only remedy is to stop all of a drive's chains for `catena trust` whenever a power cut damages its index, which was itself a bug.

**Test.** `test_a_write_that_two_drives_lost_returns_with_a_drive_that_only_seemed_damaged` in `testing/regressions/test_outages.py`, and
`a_drive_that_is_too_damaged_to_open_is_not_waited_for_but_is_compared_if_it_opens_later` in `crates/manager/src/planner/tests/outages.rs`.
`test_a_write_that_two_drives_lost_is_not_hidden_while_the_third_is_damaged` shows what is open.
