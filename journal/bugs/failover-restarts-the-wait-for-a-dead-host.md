# Each meta failover restarted the wait for a dead host

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** With three restarts of meta, 7 s apart, a read waited 32 s for a dead host. While failovers came less than 10 s apart, the wait never ended.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** Each new leader gave every session a whole lease.

**Fix.** Once a session has been silent for 2 s, the leader stores its silence every second, and the next leader continues the count. That is safe because a lease is renewed only after the stored silence has been removed durably.
A leader that hears no client at all stores nothing. A new leader expires nobody in its first 3 s, so that a host which could not reach the old one can join.

**Cost.** A new record at format level 4: up to ten for each host that falls silent. A host that was already silent has less time to find a new leader.

**Test.** `a_new_leader_continues_to_count_a_silence_but_leaves_time_to_reconnect` and `a_lease_is_renewed_only_once_no_later_leader_can_count_its_silence` in `crates/meta/src/volume/tests/recovery.rs`,
and `test_the_wait_for_a_dead_host_ends_although_meta_keeps_restarting` in `testing/regressions/test_client_stalls.py`.
