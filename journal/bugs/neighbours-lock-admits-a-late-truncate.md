# A neighbour's lock lets a program that has lost its own lock truncate the file

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A program held an `flock`, and its host was cut off. Another host took the lock, wrote the file and synced. When the partition had ended, a second program on the first host got the lock.
The first program's `truncate` then succeeded, and cut the synced bytes off.

**Found by.** A simulation of clients and meta, and then a test on a lab.

**Cause.** After a lock is lost, [a change by path is refused](call-by-path-ignores-a-lost-lock.md) unless the host has a lock on the file again (`client/src/locks.rs`).
Any program's lock counts.

**Fix.** Only a lock on one of the caller's own descriptors admits the change, and only if it was held when the call began.

**Test.** `test_a_neighbours_lock_does_not_let_a_former_holder_truncate_by_path` in `testing/regressions/test_unsaved_writes.py`.
