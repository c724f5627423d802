# A current etcd was never compacted, filled up, and stopped the cluster

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** On etcd 3.5.30, set up as the guide said, no compaction succeeded. With a quota of 96 MiB, etcd raised `NOSPACE` after 70 s, and no manager led. An idle cluster would have stopped after 28 days. `catena doctor` said `ok etcd` throughout.

**Found by.** A review of the assumptions about real machines.

**Cause.** From 3.4.42, 3.5.28 and 3.6.9 on, etcd allows `Compact` only to the role `root`, and some versions `Status` too. Leaders dropped both errors. Labs had no access control, so no test could show it.

**Fix.** The guide grants `root`, and labs follow the guide. etcd also compacts by itself every five minutes. A refusal or an alarm is a condition, which names the cure. Under an alarm no manager leads, so a standby gives it as its answer to `catena status`.

**Test.** `testing/regressions/test_etcd_upkeep.py`, on etcd 3.4 and on a current one. It also runs the guide's commands for a full etcd.
