# A crash during `open` leaves the file busy

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Processes kept opening a script for writing, and their serving process was killed. 45 s after the last of them had exited, executing the script still gave `ETXTBSY` on every host.

**Found by.** Running real programs on a lab's mounts.

**Cause.** By reading: the `OPEN` is served again, and its first handle stays until the kernel forgets the node (`mount/src/adapter/recovery.rs`), which may be never.

**Fix.** A handle for writing or executing is saved with its request's number. A successor that inherits that `OPEN` or `CREATE` unanswered releases the handle.

**Cost.** One more record in the recovery table, which is shared memory, for each such handle.

**Test.** `test_a_crash_during_an_open_for_writing_does_not_leave_the_file_busy` in `testing/regressions/test_restarts_of_mounts.py`.
