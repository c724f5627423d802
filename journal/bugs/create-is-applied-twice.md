# One create is applied twice

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Meta created a file, and its reply was lost. Another host removed the file. The first host's one call then created it again, so a
job that is queued as a file runs twice.

**Cause.** Meta builds the reply to a retry from the present state, and gives `ESTALE` if the inode has gone. The kernel then repeats the call.

**Fix.** Not yet attempted. Answer such a retry with an error that nobody repeats.

**Test.** `test_a_create_whose_reply_was_lost_takes_effect_once` in `testing/regressions/test_write_guarantees.py`.
