# An append that a quota refuses makes a merge lose a synced write

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives had lost a write, and the third was away. An append to the file gave `EDQUOT`. After `catena lost-writes --merge` the file had its old bytes. Without the append it had the new ones.

**Found by.** A test of the fixes to merges and restores.

**Cause.** `attempt_as_owner` and `zero_range` ask for the trim of a dirty tail before they ask for quota. The trim gives the old bytes the newest version.

**Fix.** Both ask for the quota and the room first, and a write also checks its layout first. Meta's own paths, for shared appends and for `truncate`, already did.

**Cost.** One more request to meta when a file with a dirty tail grows, because the trim ends the ownership and its grant. If another writer takes the last of the quota between the two requests, the write is still refused after its trim.

**Test.** `test_growth_that_the_quota_refuses_does_not_make_the_merge_keep_old_bytes` in `testing/regressions/test_deferred_trims.py`.
