# A few late changes can still follow a lock's next holder

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A lock was in one volume and the data in another, and the holder's host was cut off from the first volume alone. Its store replaced the next holder's write, and its `msync` succeeded.

**Found by.** A review of [the rules for lost locks](../lost-locks.md), and then tests on a lab.

**Cause.** Each volume has its own session, and the mount can wait only for the requests that it has received.

**Fix.** A holder's stores wait while its lock's session has run out. They are dropped if the lock turns out to be lost.

**Cost.** During an outage of the lock's volume, a holder's `msync` in another volume waits. So do other hosts' calls on a file to which it has unsent stores, until the holder reaches that volume again.

**Still open.** A killed process's write can land over its successor's if it went through an io_uring's registered file, and the process had no descriptor on the mount. Its exit then sends no request that could wait. By reading, two more cases remain:

- A write that a holder had already sent to a shared file in another volume is not fenced. Keep a lock file in the volume of the files that it guards.
- The kernel holds a killed process's asynchronous write back, because other processes fill all its places for background requests.

**Test.** `test_a_holders_stores_wait_while_its_lock_in_another_volume_is_in_doubt`, and `test_a_killed_processs_write_to_a_registered_file_does_not_land_late`, which is expected to fail, in `testing/regressions/test_lost_locks.py`.
