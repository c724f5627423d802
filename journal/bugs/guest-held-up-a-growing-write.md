# A client that may only read could hold up a growing write for ever

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A guest [followed a file's size](../followed-sizes.md), and never answered meta's notice of a new one. Every second it opened a new session
that named the last as its predecessor. The write that had extended the file never returned. A guest could also claim that it had a file open to append, so that its owner could buffer no write.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A successor inherits the notice. Its five seconds for an answer began again, and so did its session's lease. Claims to append were not checked.

**Fix.** The successor keeps the time of the first notice, and a guest cannot succeed a session whose answer is overdue. Its claim to append is ignored.

**Cost.** If a read-only mount's process is replaced more than five seconds after it left such a notice unanswered, the new one waits until the old session has expired.

**Test.** `a_guest_cannot_hold_up_a_growing_write_by_succeeding_itself` and the test after it in `crates/meta/src/volume/tests/access.rs`.
