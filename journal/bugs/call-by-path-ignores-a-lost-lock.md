# A call by path ignored that its host had lost the file's lock

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host held an `flock` and was partitioned. Another host took the lock, wrote and synced. The first host then opened the file again with `O_TRUNC`, as `flock FILE -c 'command > FILE'` does.
When the partition ended, that emptied the file.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A lost lock failed only the descriptors that were open, and the truncates, removals and renames that the client had begun. A later call by
path first waits in a lookup, and reaches the client as a new call after the loss. Nothing in it says whether its caller is the former holder, a child
of the holder, or an unrelated process.

**Fix.** While a descriptor that lost a lock is open, its host refuses every write, truncate, removal and rename of that file with `EIO`, unless it
holds a lock on the file again. So a program can recover by closing the file, or by opening and locking it again. Emptying an empty file succeeds,
because programs do that to lock files. [Later rules](../lost-locks.md) cover other files, and stores.

**Cost.** Until that descriptor is closed, the host's other processes cannot change the file without a lock either. Each refusal takes a second,
because the kernel reports a last close late.

**Test.** `test_a_holder_that_has_lost_its_lock_cannot_empty_the_file_by_its_path` and the test after it, in
`testing/regressions/test_write_guarantees.py`.
