# A lock that nobody held was refused beside a host that kept expiring

**Status:** open. **Kind:** wrong answer. **Area:** locks.

**How it showed.** One host had lost a shared lock with its lease, and its unlocks were failing. While one of those unlocks hung, two threads of a healthy host each tried for the exclusive lock, without blocking.
Both waited 11.5 s, and got `EAGAIN`, although that host had taken and released the lock just before. Its next attempt succeeded. No two callers held the lock at once.

**Found by.** `catena-test races DIR --lanes 8 --faults reset,meta,storage,expiry,crash --seed 88211`, in one round of 178, inside [the outside check](../outside-checks-of-0-4.md).

**Cause.** Not traced. The wait is about one lease, so meta may have been waiting for the other host to expire again. We do not know whether release 0.3.0 does the same.

**Fix.** None has been built. Repeat the attempt, or use a call that blocks.

**Test.** None, because we have not found the order of events that causes it.
