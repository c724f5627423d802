# A few late changes can still follow a lock's next holder

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** It has not shown. By reading, these cases remain:

- The lock is in one volume and the data in another, and the host is cut off from the first volume alone. Its stores, and a write that it had already sent, are not stopped until it hears of the loss.
- A process writes through an io_uring's registered file, and has no descriptor on the mount. Its exit then sends no request that could wait.
- The kernel holds a killed process's asynchronous write back, because other processes fill all its places for background requests.

**Found by.** A review of [the rules for lost locks](../lost-locks.md).

**Cause.** Each volume has its own session, and the mount can wait only for the requests that it has received.

**Fix.** None has been built. Keep a lock file in the volume of the files that it guards.

**Test.** None has been written, since these cases come from reading and have yet to be reproduced.
