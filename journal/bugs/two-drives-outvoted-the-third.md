# Two drives that lost a write outvoted the third

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives of a chain lost a synced write in a power cut, and returned first. Reads were stale. The third drive's copy was then destroyed if the write was only staged there, if the other two had kept a later write, or if the chain table was restored meanwhile.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** A chain resumed as soon as two holders agreed, although neither could prove that it had lost nothing. The third was then judged by one version for the whole chain.

**Fix.** An unproven chain waits until a holder that has kept its continuity token has been compared, or every holder has been compared, replaced or forgotten, or the operator runs `catena trust`.
A token counts only if it was kept since before the outage, so a member that joined afterwards proves nothing. A restored table keeps the wait.

**Cost.** Availability. A drive that dies or hangs in a site's power cut stops all its chains until an operator runs `catena trust --drives-are-current` or `catena forget`. The status gives the command.

**Test.** `two_unproven_holders_wait_for_the_third_until_it_returns_or_is_given_up` and its neighbours in `crates/manager/src/planner/tests/outages.rs`, `test_a_write_that_two_drives_lost_is_neither_hidden_nor_destroyed` in `testing/regressions/test_outages.py`, and the planted bugs `TwoUnprovenTrusted` and `LateProofAccepted`.
