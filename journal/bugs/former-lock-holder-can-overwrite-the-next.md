# A lock's former holder, or a silent host, can cost other hosts their data

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A killed process's io_uring writes landed over the next lock holder's. After a partition, SQLite undid another host's commits, and in WAL mode it lost a dead host's. A lost lock file fenced nothing.
A file that a cut-off host had open was deleted under it. A short checkpoint was published by renaming its directory, or after a read-only mount had cleared the error. A dead host's log gave `EBUSY` for minutes.

**Found by.** Independent tests of the mount and of ordinary programs, on labs.

**Cause.** An unlock waits for no asynchronous write, and makes no store durable. A lost lock guards only its own file, until the host takes another. Meta releases a silent host's holds, and a rename checks only the inode that it moves.

**Fix.** Commits 77483827 to b845ea19 have fixes and tests for each, and were taken out again. Keeping a silent host's files failed five tests of deleted files, and by reading, a host's death could leave a mapped SQLite database unlockable for good.

**Test.** None in this tree: the tests in those commits use their additions to the harness, and have yet to be brought back.
