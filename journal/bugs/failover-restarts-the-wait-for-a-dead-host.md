# Each meta failover restarts the wait for a dead host

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** With three restarts of meta, 7 s apart, a read waited 32 s for a dead host. While failovers come less than 10 s apart, the wait
never ends.

**Cause.** Each new leader gives every session a whole lease.

**Fix.** Not yet attempted. Log how long a session has been silent, and let the next leader continue that count.

**Test.** `test_the_wait_for_a_dead_host_ends_although_meta_keeps_restarting` in `testing/regressions/test_client_stalls.py`.
