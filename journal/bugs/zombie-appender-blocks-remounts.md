# A killed appender that had not been reaped made `catena remount` fail

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** Workers appended through their parent's descriptor, and were killed. Until they were reaped, each remount ended with "calls in flight did not finish within 40s".

**Found by.** A test that kills writers, on a lab.

**Cause.** A handover waited for every split append to end, for the sake of release 0.1.0, which knew nothing of their progress. A call that ended early never did.

**Fix.** A handover does not wait for them. Its successor finds their progress in the recovery table.

**Test.** `test_a_killed_appender_that_has_not_been_reaped_holds_up_no_remount` in `testing/regressions/test_split_outcomes.py`.
