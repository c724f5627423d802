# A former holder's write replaced the next holder's, if the lock was in another volume

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host lost touch with its lock's volume, and five seconds later with everything, just before it wrote to a shared file in another volume. The lock passed on, and the next holder wrote and synced. When the partition ended, the old write landed and returned success.

**Found by.** The outside check of the promises. Three earlier attempts had missed it. It needs the file to stay shared until the cut, so that the next holder's write recalls nothing.

**Cause.** The client checked its caller's locks after each wait for meta, but not after a wait for a chain. The file's volume had not given the host up, so its lease was still good.

**Fix.** Each attempt to send a shared write checks the caller's locks first (`patch_under_lease` in `client/src/write/shared.rs`), on every thread that sends a part. The write waits while a lock is in doubt, and gives `EIO` if it is lost.
[An attempt that is on its way](late-change-escapes-a-lost-lock.md) when the lock passes on is still not fenced.

**Cost.** If the lock's volume is down for over 10 s while such a write has to be sent again, it waits for that volume. So do other hosts' calls that need the file to themselves, such as a truncate, and a caller whose write spans chunks [cannot be killed](waiting-callers-cannot-be-killed.md) meanwhile. A host that has never taken a lock pays one load for each attempt.

**Test.** `test_a_write_that_waited_through_the_loss_of_a_lock_in_another_volume_is_not_sent_again` in `testing/regressions/test_locks_across_volumes.py`.
