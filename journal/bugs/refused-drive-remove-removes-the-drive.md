# A refused `drive remove` has removed the drive

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The command refused to remove a failed drive that had the last copy of some chains. But its server no longer reopened it, so those
chains stayed unavailable after the fault had ended.

**Cause.** The command asks the server to drop the drive before it asks the manager whether that is safe.

**Fix.** Not yet attempted. Ask the manager first.

**Test.** `test_a_drive_whose_removal_was_refused_returns_after_its_fault` in `testing/regressions/test_operators_commands.py`.
