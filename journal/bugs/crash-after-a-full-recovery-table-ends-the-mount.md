# If the recovery table was ever full, the next crash ends the mount

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** After one moment in which the table could not grow, a crash of the serving process at any later time unmounts, and fails every job
on the host.

**Cause.** A record that cannot be saved removes the table's marker of completeness, and nothing puts it back. A successor refuses a table without it.

**Fix.** Not yet attempted. Save the missing records, and then the marker, once there is room.

**Test.** `test_the_mount_survives_a_crash_long_after_its_recovery_table_was_full` in `testing/regressions/test_mount_recovery.py`.
