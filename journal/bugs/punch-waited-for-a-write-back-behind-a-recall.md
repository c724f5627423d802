# A punch, a store and another host's read hung a file

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** On one host a process stored to a mapping under `flock`, and another punched a hole. A second host read the file. Within seconds all three hung for good.

**Found by.** An independent test of the mount, on a lab.

**Cause.** The punch keeps the file's lease while it syncs, and the sync waited for a queued write-back. The task that applies those had asked meta for ownership before the punch got it. That request waited behind the reader's recall, which waited for the punch.

**Fix.** An owner's sync applies the write-backs itself, as a page read already did. Both call `finish_write_backs`.

**Test.** `test_a_punch_does_not_wait_for_a_write_back_that_is_behind_another_hosts_read` in `testing/regressions/test_deadlocks_of_mappings.py`.
