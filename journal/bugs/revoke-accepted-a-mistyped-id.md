# `catena credentials revoke` accepted a mistyped ID without a word

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** The command succeeded, and the credentials that were meant still worked.

**Found by.** A trial of an operator's work.

**Cause.** The authority kept no list of what it had issued.

**Fix.** It keeps one, in the file `issued`. An ID that is not there is still revoked, since an earlier release may have issued it, but the command says so. It also fails, if the list is as old as the authority.

**Test.** `test_revoke_says_when_it_cannot_match_an_id` in `testing/regressions/test_silent_mistakes.py`.
