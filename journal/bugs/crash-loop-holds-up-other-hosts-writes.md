# A mount that kept crashing held up other hosts' writes that extended its files

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** In `catena-test races --faults crash,upgrade`, one mount's serving process is killed about every 0.6 s. On the healthy mounts, writes and truncates of files that it had open then took up to 5.6 s,
and once 9.9 s. An upgrade of such a mount has to wait for those calls, and was refused after 10 s.

**Found by.** `catena-test races`.

**Cause.** The calls wait until every follower has answered their announcement. A successor takes over its predecessor's following, and its new session had a whole lease, so nothing limited the wait.
After repeated crashes the supervisor also paused for 0.5 s before each start. Most successors then lived for only 0.1 s, and died before they answered.

**Fix.** The pause now only keeps two starts 0.5 s apart, so a process that has lived that long is replaced at once. And successors have one lease between them in which to answer a notice.
A takeover after that ends the wait, as the expiry of a dead host's session does.

**Cost.** A mount that has managed no answer for 10 s is in the position of [a host that is cut off](false-end-of-file-at-the-remembered-size.md): its kernel keeps the old size until a successor has fetched the new one.

**Test.** `successors_that_die_before_they_answer_hold_up_an_announcement_for_no_longer_than_a_dead_host` in `crates/meta/src/volume/tests/takeovers.rs`, and
`a_process_that_is_killed_now_and_then_is_restarted_at_once` in `crates/mount/src/supervisor/backoff.rs`.
