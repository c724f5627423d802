# After a restore, a manager on the old etcd is not refused

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** A cluster was restored into a new etcd. The old etcd then started again, with the manager that is listed first.
That manager still led after 60 s. The status said that all chains were unavailable, backups failed, and no new host could mount.
Running mounts worked.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** Only a heartbeat shows a manager that its store is old (`manager/src/planner/lineage.rs`), and the storage servers stay with the new leader.

**Fix.** In a cluster that has been restored, each storage server shows its lineage to every manager once a second. A leader whose store lacks it exits.

**Cost.** One small request a second from each server to each manager, and none before the first restore.

**Test.** `test_a_manager_that_returns_on_the_old_etcd_does_not_keep_new_hosts_out` in `testing/regressions/test_unrelated_waits.py`.
