# On a busy host, one user's lost lock dropped every user's stores

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One user lost a lock in a partition. Another, who shared no file with him, then got `EIO` from every `msync`, and lost the stores of programs that made none.
It took a job with 1.5 million descriptors anywhere on the host, or 60,000 mappings with a long path in the holder.

**Found by.** An outside test of the guards between users.

**Cause.** The search for a lock's holders was one inspection of all processes, which was given up after 5 s of processor time. Every file that was open for writing then counted as a holder's, until the lock's descriptor was closed.

**Fix.** Each process gets its own inspection, with a budget of 2,048 descriptors or 512 KiB of `maps`, and less once its user has had sixteen such budgets (`crates/mount/src/fuse/budgets.rs`). A process that exceeds it, or whose look blocks, is unknown.
A page read or a write-back waits for a whole look at the unknown processes of the users who have opened that file for writing. If the lock's opener is one of them, it waits for all, since a program may have changed its user.
Only if such a look fails too are that file's stores dropped, and the next write-back looks again. The log names the holders.

A successor does not know who opened the handles that it inherits. For those, every user counts whom the file's mode lets write.

**Cost.** While a process is unknown, each page read and write-back of a file that is open for writing visits the host's handles. A user with a million descriptors waits about 4 s for her first.

**Test.** `test_a_former_holder_that_is_too_large_to_inspect_costs_another_user_no_store` and `test_a_former_holder_with_many_descriptors_loses_its_own_stores_and_no_others` in `testing/regressions/test_neighbours_of_lost_locks.py`.
