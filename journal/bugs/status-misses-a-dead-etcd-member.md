# The status is healthy with a dead etcd member

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** 90 s after one of three members had been killed, `catena status --strict` and the metrics said healthy. The next failure would have stopped the cluster.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** The leader's upkeep asks whichever member answers (`store/src/etcd/upkeep.rs`).

**Fix.** None has been built. Probe each member, and raise a condition for one that is silent.

**Test.** `test_the_status_warns_of_a_dead_etcd_member` in `testing/regressions/test_false_health.py` is expected to fail.
