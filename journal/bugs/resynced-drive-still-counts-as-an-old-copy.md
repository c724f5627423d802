# A drive that has been resynced still counts as an old copy

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** One drive lost flushed writes in a power cut, and was resynced. Later the servers lost power one by one, and all returned with every write.
Files that were being overwritten then gave `EIO`.

**Found by.** The outside check of the promises.

**Cause.** A chain's record does not say in which incarnation a former holder left, so `await_former_holders` takes it for an old copy if its drive has ever been one.
If every replica that an unproven chain waits for is an old copy, the manager records a rollback.

**Fix.** From format level 6 on, a chain's record has the drive incarnation of each former holder.

**Cost.** None.

**Test.** `test_a_drive_that_was_once_an_old_copy_puts_nothing_in_doubt_at_a_later_power_cut` in `testing/regressions/test_needless_doubts.py`.
