# Creating a file gives `ENOSPC` although small writes would fit

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** On a full cluster, a create gave `ENOSPC` 2 s after space had been freed. Release 01a14f72 accepted it.

**Found by.** A rerun of older tests of a full cluster.

**Cause.** A call that lacks room or quota waited for a deleted file only until 1.5 s after the deletion. But hosts hold a shared file until it has been idle for a second, and meta keeps it for one more.
Writes were refused in the same way.

**Fix.** The wait covers both (`UNLINK_FREES_WITHIN` in `meta/src/volume/quota.rs`).

**Cost.** While a deleted file is still open, a refusal just after a deletion takes 3 s instead of 1.5 s.

**Test.** `test_a_write_waits_for_the_space_of_a_shared_file_that_was_just_deleted` in `testing/regressions/test_room.py`.
