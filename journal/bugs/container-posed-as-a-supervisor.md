# Root in a container posed as a supervisor

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** `catena remount` reported success, and the mount still ran the old release.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The supervisor's address is an abstract socket, and any process in the network namespace can bind one like it. The command checked only the
listener's user.

**Fix.** The command looks first for the key of a process that holds the mount's `/dev/fuse`, and believes no success from a process whose key it has not
sent. Before Linux 6.16, `/proc` does not say which mount such a descriptor serves, so there the command prefers a process in its own PID and user namespaces.

**Cost.** Before Linux 6.16, the command lists every process's descriptors once for each mount.

**Test.** `test_root_in_a_container_cannot_answer_for_a_supervisor` in `testing/regressions/test_hostile_users.py`. One case hides what older kernels do not show.
