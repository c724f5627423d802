# After a restore, a manager on the old etcd is not refused

**Status:** open. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** A cluster was restored into a new etcd. The old etcd then started again, with the manager that is listed first.
That manager still led after 60 s. The status said that all chains were unavailable, backups failed, and no new host could mount.
Running mounts worked.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** By reading: only a heartbeat shows a manager that its store is old (`manager/src/planner/lineage.rs`), and the storage servers stay with the new leader.

**Fix.** None has been built. A leader that hears no server should ask the servers for their lineage. Callers should prefer the highest term.

**Test.** `test_a_manager_that_returns_on_the_old_etcd_does_not_keep_new_hosts_out` in `testing/regressions/test_unrelated_waits.py` is expected to fail.
