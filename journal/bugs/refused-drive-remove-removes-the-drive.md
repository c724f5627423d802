# A refused `drive remove` has removed the drive

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The command refused to remove a failed drive that had the last copy of some chains. But its server no longer reopened it, so those
chains stayed unavailable after the fault had ended.

**Found by.** An independent review of the control plane.

**Cause.** The command asks the server to drop the drive before it asks the manager whether that is safe.

**Fix.** The command asks the manager first. The manager now also refuses if the drive is a former holder or an unreconciled replica of a chain that
has no member up, since `catena trust` may need it.

**Test.** `a_former_holder_that_may_have_the_last_copy_cannot_be_forgotten` in `crates/manager/src/planner/tests/outages.rs`, and
`test_a_drive_whose_removal_was_refused_returns_after_its_fault` in `testing/regressions/test_operators_commands.py`.
