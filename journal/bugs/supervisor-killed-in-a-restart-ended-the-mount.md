# A supervisor that was killed while it restarted a serving process ended the mount

**Status:** fixed. **Kind:** crash. **Area:** other.

**How it showed.** The serving process crashed, and the supervisor was killed before the next one served. Every open file on the host gave `ENOTCONN`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Nobody else had `/dev/fuse`. Only a handover had [a standby](supervisor-killed-in-a-handover-ended-the-mount.md).

**Fix.** The supervisor starts a standby as soon as it sees the crash, and replaces it with one that knows the new process before it gives that process the recovery table.
The mount still ends if both processes die at once, that is, before the supervisor has seen the crash.

**Cost.** A restart starts two more processes, and does not wait for them.

**Test.** `test_open_files_survive_the_death_of_the_supervisor_during_a_restart` in `testing/regressions/test_mount_recovery.py`, and the test after it.
