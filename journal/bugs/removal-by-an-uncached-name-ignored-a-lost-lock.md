# A removal or a rename by a name that was not cached ignored a lost lock

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host lost its lock on a file in a partition, and the next holder wrote and synced. When the partition had ended, the first host removed the file, or renamed another over it.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The check for a lost lock found the file only among the names that the client had a lease on. A partition ends those leases, and meta withholds them for a while after a change.

**Fix.** The check looks the name up.

**Cost.** On a host that has used locks, a removal or a rename asks meta once more for each name that is not cached.

**Test.** `a_partitioned_lock_holder_neither_removes_nor_replaces_the_next_holders_file` in `crates/catena/tests/files/late_changes.rs`.
