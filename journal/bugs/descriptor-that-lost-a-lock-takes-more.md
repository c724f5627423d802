# A returning host undid another host's SQLite commits

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host was cut off inside a transaction. Another host got the lock, and committed rows. The first returned and tried to commit, and those rows were gone.

**Found by.** Tests of real programs beside faults, on a lab.

**Cause.** A descriptor that had lost its lock could take more. SQLite got its exclusive lock, and made a journal of old pages valid, which the next reader rolled back.

**Fix.** No lock is granted through such a descriptor. The check is repeated after each rejoin.

**Cost.** A program must open the file again to lock it.

**Test.** `test_a_returning_host_does_not_roll_back_another_hosts_sqlite_commits` in `testing/regressions/test_lost_locks.py`.
