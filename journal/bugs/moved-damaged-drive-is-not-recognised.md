# Chains wait for a damaged drive that has moved to another server

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** Three servers were switched off, two exchanged their drives, and one of those drives lost the first sector of its index. With all servers up and two intact copies, all 32 chains stayed unavailable. Without the exchange, or on 0.2.0, the drive is refilled within seconds. Under random faults, two such drives were not reformatted although their chains served.

**Found by.** Random faults and operator's commands under load, and then a test on a lab.

**Cause.** By reading: `damaged_bay` in `manager/src/planner/fleet.rs` looks only at the server on the drive's record, and a drive that cannot be opened is never recorded at its new server. The planner takes it for an intact drive that is away.

**Fix.** The planner remembers which server last reported each damaged drive, and looks there.

**Cost.** None.

**Test.** `test_a_drive_that_is_damaged_in_a_move_is_refilled` in `testing/regressions/test_moved_drives.py`.
