# A volume stalled for good when its new witnesses were destroyed as they took over

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** One of three servers died, and about 2 s later the other two did. Their drives were replaced, and the first server returned. Every change to the volume then waited for ever.
The status asked for no witness, so `catena trust` had nothing to dismiss.

**Found by.** CI, in which `test_a_file_in_doubt_can_be_replaced_or_deleted` once did not end. That run kept no logs, so that it met this bug is inferred: the test kills its servers at just those times, as do all that use `lose`.

**Cause.** A leader replaces a silent witness after 2 s, and names no further witnesses until a commit has told the former ones. It can name the new ones while an earlier commit still waits to be recorded.
That commit needs an answer from one of the new witnesses. If all of them were gone, it waited for others to be named, and that waited for the next commit. A new leader that inherited an unfinished change would have waited in the same way.

**Fix.** If a write quorum of the new witnesses is gone or dismissed, others take their place in the unfinished change (`meta/src/drive_witnesses/tracker.rs`). The former witnesses stay on the list until they have been told.

The simulator checked for stalls only while one thing failed at a time. It now also destroys most servers just after a change of witnesses, and requires commits to resume.

**Cost.** None.

**Test.** `test_a_leader_replaces_witnesses_that_were_lost_just_as_they_took_over` in `testing/regressions/test_witnesses.py` forces the order, and failed 6 of 6 runs without the fix. The planted bug is `LostNomineesKept`.
