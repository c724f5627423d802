# An outage of meta for over 30 s made `stat` and reads give `ESTALE`

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** etcd stalled for about 50 s. Calls that had waited since the start then gave `ESTALE` on files that existed, and the mount logged that the kernel did not take the mode.

**Found by.** `catena-test chaos` on a machine with a saturated disk, in four runs.

**Cause.** The mount gives itself 30 s to correct the kernel's copy of a mode. The time that it waited for meta counted too.

**Fix.** Waits for meta extend the limit. A request that waits for another thread's correction asks meta once a second, so that its limit is extended as well.

**Cost.** None for a correction that takes under a second.

**Test.** `test_a_stat_beside_another_hosts_chmod_waits_for_meta` in `testing/regressions/test_long_outages.py`.
