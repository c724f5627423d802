# An append can give `EINTR` on a host whose mount keeps crashing while it is cut off

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** `catena-test races --seconds 45 --faults expiry,crash` found one such append in each of two runs out of three that ended. Neither wrote anything.
With seed 687431 it had waited behind a punch that failed. With seed 475118 it came 1 ms after its `open`, which had waited 46 s, and no other call of that host was using the file.

**Found by.** The races.

**Cause.** Not traced. Both fit [the refusal of an append that has read the inflated size](append-took-the-inflated-size.md). A punch does not lower that size before it gives up the inode lock.
And [the supervisor](../inflating-from-the-supervisor.md) can inflate a size while a successor is catching up, before its search has found a descriptor that has only just been opened. That second way is new in 0.4.0.

**Fix.** None has been built. Lower the size before a punch is answered, and make an `open` for writing wait while the supervisor's inflation is near.

**Test.** None, because neither order has been forced. The seeds do not fix the timing: an earlier run of 475118 had not ended after 130 s, which was not traced either.
