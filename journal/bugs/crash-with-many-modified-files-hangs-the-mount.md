# A crash with thousands of modified mapped files hangs the mount

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** Sixteen processes had stored to 6,000 mapped files when the serving process was killed. No `msync` returned in 120 s, and its successor had 8,396 threads. With 400 files the syncs took 4 s, and with 800 they took 45 s. Whether stores are lost is unknown.

**Found by.** An outside test of the mount.

**Cause.** Three things, seen in samples of both processes' threads, with 6,000 files on two busy cores:

1. The successor gets 12,000 notices at once, and had to answer all those about sizes before it could move its deadline. So after 5 s the supervisor [took it for dead](healthy-successor-was-taken-for-dead.md), with 1,024 holds and an inflation of every size. That is fixed.
2. Its three pools grow by 1,024 threads each for jobs that look stuck. Most of those poll every 50 ms, and about 1,500 threads are runnable.
3. Even with no such growth, the 1,055 write-backs that the supervisor's drop has begun stay unanswered. By reading, a write-back needs a lease, and so the answer to its file's recall, which needs that file's drop.
   Recalls, drops and write-backs are in three queues, each in its own order, so a file gets on only while it has a thread in all three.

**Tried.**

| Change | Threads of the successor, and of the supervisor | Syncs |
|---|---|---|
| None, but for [waiting drops that no longer poll](many-drops-overloaded-the-mount.md) | 8,520, and over 3,500 | None in 120 s |
| No pool grows | About 4,000, and 4,300 | Not ended in 40 s |
| The fix of the first cause | About 6,000, and 1,080 | Not ended in 70 s |
| Both | About 1,600, and 1,080 | Not ended in 30 s |

Each is a single run, beside other work.

**Fix to try.** Let a recall that needs its file's drop run that drop itself, and let a write-back move its file's recall to the front. Only then bound the pools.

**Test.** None, because it takes thousands of runnable threads, which have stalled every other test on the machine.
