# Stores that an unlock had published vanished with no error

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host committed rows to SQLite in WAL mode, and died or was cut off. The next commit, on another host or the same one, overwrote them. LMDB lost keys in the same way.

**Found by.** Tests of real programs beside faults, on a lab.

**Cause.** An owner's unlock left its stores in the kernel. These programs never sync their shared memory, and its next user got the old bytes.
A dropped store also passed for written if another host had since stored the same bytes, as a counter's next holder does. And an LMDB process could join shared memory whose last user had just lost it.

**Fix.** [An unlock makes stores durable, and shared memory that loses stores gives errors](../lost-locks.md#stores) until its users have closed it. [One case after a crash](unlock-misses-stores-lost-in-a-crash.md) has a file of its own.

**Cost.** An unlock after a store costs a write to the chain and a commit, which was not measured. A healthy host's connections fail if another host dies inside a write transaction. Across hosts the errors need format level 6.
An LMDB process that dies of `SIGBUS` cannot wake those that wait for its mutex. They hang, and keep new users out, until they are killed.
A blocking shared lock on such a file waits for up to a lease if all the file's users are silent, and then gives `EIO` if its process has tried an exclusive lock first.

**Test.** All tests in `testing/regressions/test_published_stores.py` and `testing/regressions/test_lmdb.py`, and `test_no_commit_is_lost_to_deaths_partitions_and_crashes` in `testing/regressions/test_random_commits.py`.
