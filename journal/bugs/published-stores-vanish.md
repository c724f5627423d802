# Stores that an unlock had published vanished with no error

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host committed rows to SQLite in WAL mode, and died or was cut off. The next commit, on another host or the same one, overwrote them. LMDB lost keys in the same way.

**Found by.** Tests of real programs beside faults, on a lab.

**Cause.** An owner's unlock left its stores in the kernel. These programs never sync their shared memory, and its next user got the old bytes.

**Fix.** [An unlock makes stores durable, and shared memory that loses stores gives errors](../lost-locks.md#stores) until its users have closed it.

**Cost.** An unlock after a store costs a write to the chain and a commit, which was not measured. A healthy host's connections fail if another host dies inside a write transaction. Across hosts the errors need format level 6.
An LMDB process that dies of `SIGBUS` cannot wake those that wait for its mutex. They hang, and keep new users out, until they are killed.

**Still open.** Two hosts increment a counter in a mapping, under a lock file and without `msync`. In 36 deaths, partitions and crashes on overloaded cores, one increment was lost although its unlock had succeeded.
Before [the last two repairs](../lost-locks.md#stores) it was three in 24. The remaining cause has not been traced.

**Test.** All tests in `testing/regressions/test_published_stores.py`. `test_no_commit_is_lost_to_deaths_partitions_and_crashes` in `testing/regressions/test_random_commits.py` is expected to fail now and then, for its mapped counter alone.
