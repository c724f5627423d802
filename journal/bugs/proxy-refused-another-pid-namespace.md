# The read proxy could not be used from another PID namespace

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Such a loader connected to the cluster by itself, after 1.3 s.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The kernel gives the peer's process ID as 0 there, which rustix's `socket_peercred` cannot represent.

**Fix.** The proxy and the mount share `catena_wire::unix_peer`.

**Test.** `test_a_process_in_another_pid_namespace_reads_through_the_proxy` in `python/tests/test_proxy_sharing.py`.
