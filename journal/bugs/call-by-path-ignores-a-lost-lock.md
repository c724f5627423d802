# A call by path ignores that its host has lost the file's lock

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host held an `flock` and was partitioned. Another host took the lock, wrote and synced. The first host then opened the file again with `O_TRUNC`, as `flock FILE -c 'command > FILE'` does.
When the partition ended, that emptied the file.

**Cause.** A lost lock fails the descriptors that were open, and the truncates, removals and renames that the client had begun. A later call by path first waits in a lookup, and reaches the client as a new call after the loss.
Nothing in it says whether its caller is the former holder, a child of the holder, or an unrelated process.

**Fix.** Not yet attempted. The host could refuse every change to the file until the descriptors that lost the lock are closed. That would also fail a program that reopens the file to recover, and the host's other processes.

**Test.** `test_a_holder_that_has_lost_its_lock_cannot_empty_the_file_by_its_path` in `testing/regressions/test_write_guarantees.py`.
