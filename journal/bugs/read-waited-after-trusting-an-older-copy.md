# A read waited after an older copy had been trusted

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** Two servers of three were dead, and `catena trust` had accepted the third's older copies. A read that should have given `EIO` had no answer after 30 s.

**Found by.** `test_the_doubt_ends_when_the_newer_copies_return` in `testing/regressions/test_older_copies.py`, once, while other labs shared its core. It then passed 30 times.

**Cause.** Unknown. Meta logged that it was going on without two witnesses, but named no new ones. When that order lapsed after 30 s, it waited for them again.

**Fix.** None yet.

**Test.** None that fails reliably, since it has shown only once.
