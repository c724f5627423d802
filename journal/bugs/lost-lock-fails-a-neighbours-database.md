# A lost lock makes other processes' database fail

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** An idle process had an exclusive lock on a lock file, and a connection to an SQLite database in WAL mode. It lost the lock in a partition.
Another process on its host then died of `SIGBUS` in an insert. After that, the database gave I/O errors on every host until the idle process exited.

**Found by.** A test of [the fix for separate lock files](lost-lock-file-guards-nothing.md), before which those inserts succeeded.

**Cause.** A write-back names no process, so the mount drops all stores to the files that a former holder has mapped or open for writing. The database's index is one of them.

**Fix.** None has been tried. End the process that has lost the lock.

**Test.** `test_a_database_works_beside_an_idle_user_that_has_lost_an_unrelated_lock` in `testing/regressions/test_neighbours_of_lost_locks.py`, which is expected to fail.
