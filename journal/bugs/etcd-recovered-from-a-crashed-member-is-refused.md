# etcd is refused after its recovery from a current member that had crashed

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Two members lost their data and the third was killed. After the guide's steps, every manager and meta server exited with "etcd is an old copy of itself". Repeating the steps did not help.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** Etcd 3.4 does not sync its commit index, so `--force-new-cluster` discards a log entry that its database has applied. New members replay the log and lack that write, so the members do differ.

**Fix.** The guide's steps now rebuild the survivor from its database before other members join. That starts its log at a snapshot, so they get the database itself. The refusal was right, and is unchanged.

**Cost.** One more step, which needs `etcdctl` on that machine.

**Test.** `test_etcd_is_recovered_to_three_members_from_a_current_one_that_crashed` in `testing/regressions/test_damaged_stores.py`.
