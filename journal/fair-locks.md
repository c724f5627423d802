# Fair locks

**Summary.** Programs that poll a file under a shared lock starved any exclusive one, so PyTorch's `file://` rendezvous of 64 ranks never ended.
Now new shared locks pause while an exclusive one waits. Every pause ends by itself, so there is no deadlock that a local file system would not have.
Among 96 pollers an exclusive lock takes 0.05 s, and not over 11 s.

**Problem.** Linux grants a shared lock whenever no exclusive one is held, and meta did the same. On a local disk a poller holds its lock for microseconds, so a gap soon comes.
Here a lock and an unlock each take a commit. With 64 pollers there is no gap.

| Option | Verdict |
|---|---|
| A strict queue | Deadlocks. `flock -s file program` waits for a program that may take a shared lock itself, and meta cannot see that wait. It is the planted bug `SharedLocksPauseForEver`. |
| Exempt the holder's process | Misses its children and other hosts, and lets the threads of one process starve a writer. Not built. |
| Each shared call yields for 0.5 s | No deadlock. But while a job holds its lock for hours and a cleaner waits, every other shared lock takes 0.5 s. Not built. |
| Cache shared locks on their hosts | Polling would be free, but every exclusive lock would need a recall, and a failover a grace period. Not built. |
| **One pause for each waiting range, repeated only when it can help** | Chosen |

The first pause lasts for up to 0.5 s. If a holder outlasts it, shared locks flow again until that holder has gone, and for at least as long as the pause.
The next pause is twice as long, up to 4 s. So a long holder costs the others one pause, and holders that wait for further shared locks run for at least half of the time.

Calls that do not wait (`LOCK_NB`, `F_SETLK`) never pause, since they would have to fail although the lock is free. Nor does a holder that changes its own lock.
Readers are not starved in turn: a grant ends the pause, and meta attempts parked calls in their order.

**A wrong first guess** was to extend the pause for as long as the oldest lock in the way keeps changing. Two waiters that each hold a lock see different oldest locks, so that pause would never end.

**What can still starve an exclusive lock,** as on Linux: shared locks that overlap and each last for over 4 s, and pollers that do not wait.

## Figures

`testing/measure/every-call --against 0.3.0 lock-among-pollers rendezvous`, three runs in turn. Two mounts and three servers shared four cores and one disk of a busy VM.
This is a test build against a release build. Times are in seconds: the median, and the range.

| | 0.3.0 | With pauses |
|---|--:|--:|
| One exclusive lock among 96 pollers, which stop after 19 s | 18.6 (11.5-18.7) | 0.049 (0.044-0.055) |
| 64 ranks that start 10 ms apart | 3.2 (2.3-3.3) | 1.4 (1.4-1.5) |
| 64 ranks that start together (the script's first version) | 0.85 (0.82-5.3) | 1.2 (1.2-1.2) |

The ranks only imitate PyTorch's calls, and starve less than PyTorch did, which was not run again then. [It now takes 19 s](checkpoint-directories.md#what-stands-in-the-way). Ranks that start together mostly have their exclusive locks before anyone polls.

The floor is one commit for the holders' unlocks and one for the grant. The rendezvous needs 128 exclusive locks in a row, each with a lock, an append and an unlock, and a round of readers between them.

`crates/meta/src/volume/tests/lock_turns.rs` runs seeded programs against the volume: pollers, writers, and holders that wait for further locks. It finds both planted bugs.
