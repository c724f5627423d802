# If the recovery table had ever been full, the next crash ended the mount

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** After one moment in which the table could not grow, a crash of the serving process at any later time unmounts, and fails every job
on the host.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** A record that cannot be saved removes the table's marker of completeness, and nothing puts it back. A successor refuses a table without it.

**Fix.** The serving process keeps the values that it could not save, tries them again four times a second, and puts the marker back once none is
missing. A crash before that still ends the mount, because a successor would give wrong answers.

**Test.** `test_the_mount_survives_a_crash_long_after_its_recovery_table_was_full` in `testing/regressions/test_mount_recovery.py`.
