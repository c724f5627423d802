# A killed supervisor failed every job on its host

**Status:** fixed. **Kind:** crash. **Area:** other.

**How it showed.** After SIGKILL of a mount's supervisor, open descriptors gave `ENOTCONN`, and unsynced writes were lost.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The serving process ended with its supervisor, which closed the last copy of `/dev/fuse`.

**Fix.** The serving process keeps a copy of all that the supervisor holds. If the supervisor dies, it goes on serving, and starts a new one, which adopts it
(`mount/src/supervisor/succession.rs`). No call waits and no write is lost, nor a SIGTERM that the serving process had passed on. The mount still ends if both processes die at once, or if the supervisor is killed while the previous release serves.
[A handover](supervisor-killed-in-a-handover-ended-the-mount.md) and [a restart](supervisor-killed-in-a-restart-ended-the-mount.md) are covered. A mount that an earlier release's supervisor started gains this when it is next mounted.

`catena-mount@` has `ExitType=cgroup`, so that systemd 250 or later does not stop the service, and the new supervisor sends `MAINPID=`.
The unit's settings were checked against systemd's source. `scripts/test-package` has a step for them, which has not yet been run.

**Cost.** To end a mount by force, kill both processes, for example by their process group. Whoever started `catena mount` sees it exit while the mount lives on.

**Test.** `test_open_files_survive_the_death_of_the_supervisor`, `test_a_request_to_stop_outlives_the_supervisor` and `test_a_new_supervisor_tells_systemd_that_it_is_the_main_process` in
`testing/regressions/test_mount_recovery.py`.
