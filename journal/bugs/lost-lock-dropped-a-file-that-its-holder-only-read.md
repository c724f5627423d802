# A lost lock dropped the stores to a file that its holder could only read

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One user's loader had another user's array mapped read-only, and lost a lock on a private file in a partition. The owner's `msync` then gave `EIO`. Her program without `msync` exited with 0, and its stores were gone.

**Found by.** An outside test of the guards between users.

**Cause.** A holder's files included every mapping that `/proc/PID/maps` calls shared. A mapping through an `O_RDONLY` descriptor is shown so too, and can never store. The pause for a punch or a copy stopped such readers for the same reason.

**Fix.** A mapping counts only if its file was opened for writing, which the mode of its link in `/proc/PID/map_files` shows. If that link cannot be read, the mapping counts.

**Cost.** One `lstat` for each shared mapping of the mount's files.

**Test.** `test_a_former_holder_that_can_only_read_a_file_costs_its_owner_no_store` in `testing/regressions/test_neighbours_of_lost_locks.py`.
