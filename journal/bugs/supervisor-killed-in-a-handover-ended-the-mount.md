# A supervisor that was killed during `catena remount` ended the mount

**Status:** fixed. **Kind:** crash. **Area:** other.

**How it showed.** In 3 of 25 tries, SIGKILL of the supervisor during an upgrade left every open file on the host with `ENOTCONN`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Only a process that serves [replaces a killed supervisor](killed-supervisor-failed-its-hosts-jobs.md). From the old process's exit until its successor had joined meta, nobody else had `/dev/fuse`.

**Fix.** Before it orders a handover, the supervisor starts a standby from its own program, and gives it all that it holds. If the supervisor and both serving processes die, the standby becomes the supervisor and restarts the old program.
A serving process may start a supervisor at the same time, so each new supervisor takes a lock, and one that fails to get it exits.

**Cost.** A mount has one more process during a handover. A mount that an earlier release's supervisor started gains this when it is next mounted.

**Test.** `test_open_files_survive_the_death_of_the_supervisor_between_two_serving_processes` in `testing/regressions/test_mount_recovery.py`, and the test after it.
