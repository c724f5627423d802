# A client that may only read can delay an append for 31 s

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A guest [followed a file's size](../followed-sizes.md), and did not answer the notice of an append. Meanwhile it followed the file in further sessions. The append took 31 s, where the stated limit was 16 s. With one session it took 15.4 s.

**Found by.** Tests of the statements in docs/security.md, on a lab.

**Cause.** An append waits for readers twice: for the recall of their leases before it writes, and for the notice of the new size afterwards. A trace of the test shows that the first session leaves the recall unanswered for 15.3 s,
and the second session then does so with the notice. Each has 5 s to answer, and then a whole lease to expire in.

**Fix.** The stated limit was wrong, and is now 32 s for an append. Further sessions add no third wait. The wait cannot be shortened, since meta cannot tell these two sessions from two honest hosts with the same credentials that stall one after the other, and each of those must be waited for. These ways fail for that reason:

- Refusing new followers while their credentials have an overdue answer. The second session can follow beforehand, and answer the recall promptly.
- Renewing no session of such credentials. One dead host would then end the leases of every host that shares its credentials.
- Not waiting for the second session. An honest host's read could then end at the old size after the append has returned.

**Test.** `test_a_guest_with_many_sessions_delays_an_append_only_twice` in `testing/regressions/test_stated_bounds.py`.
