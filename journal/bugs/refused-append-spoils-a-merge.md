# An append that a quota refuses makes a merge lose a synced write

**Status:** open. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives had lost a write, and the third was away. An append to the file gave `EDQUOT`. After `catena lost-writes --merge` the file had its old bytes. Without the append it had the new ones.

**Found by.** A test of the fixes to merges and restores.

**Cause.** `attempt_as_owner` and `zero_range` ask for the trim of a dirty tail before they ask for quota. The trim gives the old bytes the newest version.

**Fix to try.** Ask for the quota first, in both places.

**Test.** None yet: it has been shown only by a script. It needs drives that lose writes, and a full quota.
