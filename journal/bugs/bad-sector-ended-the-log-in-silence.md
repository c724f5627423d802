# A bad sector ended a drive's log, and the server said nothing

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** It was found by comparing [the runbook](../../docs/recovery.md#when-chains-wait-after-a-power-cut) with the code. Before `catena trust`, the operator checks that no server has
printed "the log has a bad sector". A drive that had lost its last writes in that way passed the check. No release had this bug.

**Found by.** A comparison of the runbook with the code; whose is not recorded.

**Cause.** After [recovery began to use the mirror for any missing batch](zeroed-log-sector-cost-the-drive.md), it printed the message only if the mirror had the batch, which is the harmless case.
If the mirror lacked the batch, as it can after a power cut, recovery took the bad sector for the end of the log without a word.

**Fix.** Recovery prints the message in both cases, and says in the second that writes may be lost.

**Test.** `test_a_server_logs_a_bad_sector_that_the_mirror_of_the_log_cannot_replace` in `testing/regressions/test_outages.py`.
