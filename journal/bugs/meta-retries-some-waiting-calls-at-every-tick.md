# Some of meta's work still grows with the number of waiting calls

**Status:** open. **Kind:** hang. **Area:** metadata and backups.

**How it showed.** It has not. These are the loops that [the queues of waiting calls](log-of-thousands-of-hosts-overloads-meta.md) left:

- A queue whose reason has ended is served in one turn of the volume's lock. That is linear, but has no bound.
- Calls that wait for room, for a snapshot or for silent hosts are attempted at every tick, and every queue is swept twice a second.
- An append walks the backlog while that is late, and a new follower walks the file's writers. Other appends and reads [no longer walk the followers or the backlog](../tailed-logs.md).

**Found by.** Reading, while the crowds' tests were written.

**Cause.** Those calls have no `Reason` to queue on, and the two walks have no index.

**Fix.** None has been built. Give each wait a reason, serve a queue in steps, and count the walks in `crates/meta/src/volume/tests/crowds.rs`.

**Test.** None, because the crowds' tests do not yet count this work, and no run has shown a stall from it.
