# A full drive could refuse a write while the space for it was being freed

**Status:** fixed. **Kind:** needless error. **Area:** drives and chains.

**How it showed.** A drive still counted bytes as used after its chains had been discarded, the log flushed and the space reclaimed.

**Found by.** `the_drive_follows_the_model_and_leaks_no_space`, which failed once in CI. The cause is from reading: the failure was not reproduced.

**Cause.** Reclaiming takes runs from the catalog, and then gives them to the allocator one by one. While the drive's own thread was between those steps, another caller found nothing to reclaim, and went on without that space.
A write on a full drive reclaims in the same way before it gives up.

**Fix.** One caller reclaims at a time, so when the call returns, everything that was free has reached the allocator.

**Test.** `the_drive_follows_the_model_and_leaks_no_space`, unchanged. Nothing forces that order.
