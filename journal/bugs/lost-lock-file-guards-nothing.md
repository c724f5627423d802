# A process that had lost its lock could change the files that the lock guarded

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host held a separate lock file, and was cut off. Another host took the lock, wrote and synced. The first host returned, and its writes, renames and stores replaced that work.

**Found by.** A review of the documented exceptions, and then a test on a lab.

**Cause.** A lost lock failed only the changes to the locked file.

**Fix.** [A lost exclusive lock stops the processes that have its descriptor](../lost-locks.md), in every file of the mount.

**Cost.** Such a process can save nothing until it closes that descriptor. Meanwhile each change on that host costs a look in `/proc`, and other processes' stores to a file that it has open for writing are dropped too, with `EIO` from the next sync or unlock.
If that file is the index of an SQLite database in WAL mode, the database fails on every host until the process closes it.

**Test.** `test_a_process_that_has_lost_a_lock_file_changes_nothing_until_it_closes_it` and the two tests after it in `testing/regressions/test_lost_locks.py`.
