# A slow `open` with `O_CREAT` gave `EIO` on a healthy host

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Once, on overloaded cores, a creating `open` gave `EIO` while other hosts renamed files over its name. The mount logged that the file had been deleted while the host was out of touch.

**Found by.** `catena-test races --faults pause`.

**Cause.** Recalls travel over another connection than replies. The rename's recall named an inode that the client did not yet know, or had not yet opened, so it gave up its hold.
Meta removed the unlinked inode a second later. If the create's thread took that long to go on, its open found nothing.

**Fix.** An inode that the client first hears of during a creating `open` keeps its hold until that call has ended (`Inode::may_give_up_hold`).
Repeating the create would have been simpler, but one call would then make the name twice.

**Cost.** The room of a file that is deleted in that race comes back up to 5 s later, when meta reminds its holders. A failover of meta within the same race can still fail the call, because the client cannot claim a hold that it does not know of.

**Test.** `test_a_create_succeeds_although_its_name_is_replaced_before_the_reply_arrives` in `testing/regressions/test_late_replies.py`. Without the fix it fails in about two runs of three.
