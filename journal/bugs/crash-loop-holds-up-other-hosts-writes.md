# A mount that keeps crashing holds up other hosts' writes that extend its files

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it shows.** In `catena-test races --faults crash,upgrade`, one mount's serving process is killed about every 0.6 s. On the healthy mounts, writes and truncates of files that it had open then took up to 5.6 s,
and once 9.9 s. An upgrade of such a mount has to wait for those calls, and is refused after 10 s.

**Cause.** The calls wait until every follower has answered their announcement. A successor takes over its predecessor's following, and its new session has a whole lease.
After repeated crashes the supervisor pauses for 0.5 s, so most successors serve for only 0.1 s, and die before they answer. The calls end when one lives longer.

**Why it is open.** No fix has been built. Meta limits this wait only for guests. It could refuse any takeover once a notice has gone unanswered for a lease, so that the session expires.
The mount's kernel would then keep its old size while nobody serves it, which is [a wrong answer](false-end-of-file-at-the-remembered-size.md) in place of a wait.

**Test.** `successors_that_die_before_they_answer_hold_up_an_announcement_for_no_longer_than_a_dead_host` in `crates/meta/src/volume/tests/takeovers.rs` is expected to fail.
It uses meta alone, on a simulated clock, because a real successor would have to die in the few milliseconds between its takeover and its answer.
