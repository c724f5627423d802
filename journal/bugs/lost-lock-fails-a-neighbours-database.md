# A lost lock makes other processes' database fail

**Status:** partly fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** An idle process had an exclusive lock on a lock file, and a connection to an SQLite database in WAL mode. It lost the lock in a partition.
Another process on its host then died of `SIGBUS` in an insert. After that, the database gave I/O errors on every host until the idle process exited.

**Found by.** A test of [the fix for separate lock files](lost-lock-file-guards-nothing.md), before which those inserts succeeded.

**Cause.** A write-back names no process, so the mount drops all stores to the files that a former holder has mapped or open for writing. The database's index is one of them.

**Fix.** Once a file's pages have been dropped, no process can store to it without a page fault. So its stores are kept for as long as the former holders' counts of page faults stay the same.

**Cost.** While a lock is lost, each write-back to such a file reads `/proc` once for each former holder.

**Still open.** The counts cover all of a process's memory. So the database still fails if the former holder goes on running, until it closes the lock's descriptor or exits. [Two other tests](../lost-locks.md#who-holds-a-lock) would let late stores through.

**Test.** All tests in `testing/regressions/test_neighbours_of_lost_locks.py`. `test_a_database_works_beside_a_running_user_that_has_lost_an_unrelated_lock` is expected to fail.
