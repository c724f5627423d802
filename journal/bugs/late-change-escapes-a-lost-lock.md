# A few late changes can still follow a lock's next holder

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A lock was in one volume and the data in another, and the holder's host was cut off from the first volume alone. Its store replaced the next holder's write, and its `msync` succeeded.

**Found by.** A review of [the rules for lost locks](../lost-locks.md), and then tests on a lab.

**Cause.** Each volume has its own session, and the mount can wait only for the requests that it has received.

**Fix.** A holder's stores wait while its lock's session has run out. They are dropped if the lock turns out to be lost.

**Cost.** During an outage of the lock's volume, a holder's `msync` in another volume waits. So do other hosts' calls on a file to which it has unsent stores, until the holder reaches that volume again.

**Limits.** Three cases remain.

- A killed process's write can land over its successor's if it went through an io_uring's registered file, and the process had no descriptor on the mount. Its exit sends no request that could wait.
  An exit waits only for the ring's tracked requests (in Linux 6.12.124, `kernel/exit.c:901` and `io_uring/io_uring.c:3242`). On ext4 over a frozen drive, the killed process was reaped too, and its write landed afterwards.
- A write that a holder had already sent to a shared file in another volume is not fenced, because that volume has not given up the host. The promise holds only if the lock is in the volume of the files that it guards.
- By reading alone: the kernel can hold a killed process's asynchronous write back while other processes fill all its places for background requests (`flush_bg_queue` in `fs/fuse/dev.c`). The mount cannot wait for a request that it has not received.

**Left to try.** For the first case, keep the dead process's locks until its other handles have been released. For the second, pass the former holder's name with the lock, so that the next holder can fence it in each volume.
The second case [did lose data](write-was-sent-again-after-a-lost-lock.md) while the client sent such a write again. It now takes one attempt that the network or a server holds up past the next holder's write, which no run has shown.

**Test.** `test_a_holders_stores_wait_while_its_lock_in_another_volume_is_in_doubt` in `testing/regressions/test_lost_locks.py`.
In `testing/regressions/test_limits_of_lost_hosts.py`, `test_a_killed_processs_write_to_a_registered_file_does_not_land_late` is expected to fail, and `test_a_lock_that_is_lost_in_one_volume_fences_no_file_in_another` shows that the second case has no fence.
