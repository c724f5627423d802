# A client that may only read can delay an append for 31 s

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A guest [followed a file's size](../followed-sizes.md), and did not answer the notice of an append. Meanwhile it followed the file in further sessions. The append took 31 s, where the stated limit is 16 s. With one session it took 15.4 s.

**Found by.** Tests of the statements in docs/security.md, on a lab.

**Cause.** By reading: `announce_size` in `meta/src/volume/followers.rs` makes one append wait for two rounds of notices. The second includes the sessions that began to follow during the first, and each has a whole lease in which to answer.

**Fix.** None has been built. Do not let credentials that have an overdue answer follow in another session.

**Test.** `test_a_guest_with_two_sessions_delays_an_append_only_once` in `testing/regressions/test_stated_bounds.py` is expected to fail.
