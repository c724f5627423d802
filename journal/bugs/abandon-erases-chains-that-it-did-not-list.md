# `abandon` erases chains that its listing had not shown

**Status:** open. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Three of four servers were lost, and `catena abandon` listed 11 chains. The fourth was restarting when the operator added `--accept-data-loss`. All 43 chains were abandoned, and its drive was emptied when it returned.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: the confirming command takes whatever is unavailable at that instant (`catena/src/abandon.rs`), even if a holder has been down for only seconds.

**Fix.** None has been built. Have the confirmation name the chains or drives that were listed.

**Test.** None yet: one attempt passed in spite of the bug, and another did not end.
