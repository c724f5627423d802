# The status is healthy with a dead etcd member

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** 90 s after one of three members had been killed, `catena status --strict` and the metrics said healthy. The next failure would have stopped the cluster.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** The leader's upkeep asks whichever member answers (`store/src/etcd/upkeep.rs`).

**Fix.** Each manager and meta server reads a key from each member once a second, and raises `etcd_member_down` after six failures in a row.

**Cost.** Those reads, and one more connection from each such server to each member.

**Test.** `test_the_status_warns_of_a_dead_etcd_member` in `testing/regressions/test_false_health.py`.
