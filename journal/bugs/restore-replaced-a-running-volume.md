# A restore replaced a running volume if the manager restarted

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** `catena restore volume` into a new store must refuse while the volume's meta server runs. The manager restarted meanwhile, and the restore went on. The meta server exited, and the files that it had confirmed since the backup were gone.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** The restore took one empty list of meta servers as proof that none ran. That list is in the manager's memory, and is empty when a term begins.

**Fix.** The list counts only once the restore has seen the same manager's term last for a session lease. A meta server that cannot reach the manager for all that time is taken for dead.

**Cost.** A restore waits a lease longer after each failover of the manager. Otherwise the wait overlaps that for the old leases.

**Test.** `test_a_restart_of_the_manager_does_not_let_a_restore_replace_a_running_volume` in `testing/regressions/test_outdated_metas.py`.
