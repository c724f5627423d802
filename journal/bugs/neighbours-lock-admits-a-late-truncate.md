# A neighbour's new lock let a former holder's truncate through

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A program held an `flock`, its host was partitioned, and it truncated the file by path. Other hosts took the lock, changed the file and synced.
When the partition ended, another program on the first host got the lock. The old truncate then succeeded, and undid the synced changes.

**Found by.** [The simulator of files](../file-simulator.md), in one of a few thousand seeds.

**Cause.** After a lock is lost, [a change by path is refused](call-by-path-ignores-a-lost-lock.md) unless the host has a lock on the file again. Before refusing, the client waits for a second, in case the holder has closed the file.
A lock that was granted during that second counted too, although the waiting call cannot have been made under it.

**Fix.** Only the former holder's close ends that wait.
And a new lock admits changes by path only if the former holder's own process has it. Any other lock admits only the changes through its descriptor.

**Cost.** Until the former holder closes the file, a neighbour's changes by path give `EIO`, even under a lock. So do the holder's own if the mount's process has been replaced since it got the first lock.

**Test.** The end of `a_partitioned_lock_holder_neither_removes_nor_replaces_the_next_holders_file`, in `crates/catena/tests/files/late_changes.rs`.
