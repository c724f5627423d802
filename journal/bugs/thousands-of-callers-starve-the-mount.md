# Thousands of callers keep the mount from its own requests

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** 6,000 threads called `stat` on one file once a second, and another host changed its directory's mode. In one run 1,195 calls gave `ESTALE`. In another, a `stat` of an unrelated file waited 40 s. With 3,000 threads no call failed, but that `stat` waited 9 s.

**Found by.** An outside test of the mount.

**Cause.** By reading: each caller takes one of the mount's 4,096 threads, and waits for a correction (`mount/src/adapter/permissions.rs`). The correction needs requests of the mount's own, which queue behind the other callers. Only a timeout of 30 s frees a thread.

**Fix.** None has been built. Never stop receiving: keep threads for the mount's own requests, write-backs and interrupts, and hold other requests in memory.

That needs a new record first. The kernel's queue is in order, so the requests ahead of the mount's own must be read. A request that has been read survives a crash only in a slot (`mount/src/fuse/slots.rs`), and each of the 4,096 slots belongs to a thread.
The supervisor and the next release read that file, so its layout is fixed. Held requests would need a second file, which a rollback to the previous release must drain. More threads would only move the limit.

**Test.** None, because it takes about 10,000 threads, in the callers and the mount, which would slow every other test on the machine. With 4,500 callers it showed in one run of two.
