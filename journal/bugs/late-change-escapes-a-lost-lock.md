# A few late changes can still follow a lock's next holder

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A lock was in one volume and the data in another, and the holder's host was cut off from the first volume alone. Its store replaced the next holder's write, and its `msync` succeeded.
And a killed job's write through an io_uring's registered file landed after its parent had unlocked, and the next holder had written.

**Found by.** A review of [the rules for lost locks](../lost-locks.md), and then tests on a lab.

**Cause.** Each volume has its own session, and the mount can wait only for the requests that it has received.
An unlock waited only for its own process's writes, and a process with no descriptor on the mount exits without a `FLUSH` that could wait.

**Fix.** A holder's stores wait while its lock's session has run out. They are dropped if the lock turns out to be lost.
Every unlock, and every close or release that drops a lock, waits for the writes that exited threads have left on the mount (`adapter/writes_in_flight.rs`).
Keeping the dead process's locks until its other handles are released was the first idea. It misses a parent's lock, and a forked child can keep those handles for ever.

**Cost.** During an outage of the lock's volume, a holder's `msync` in another volume waits. So do other hosts' calls on a file to which it has unsent stores, until the holder reaches that volume again.
An unlock that waits for an exited thread's write cannot be killed. On three cores, `flock` and `close` went from 0.61 to 0.74 ms to 0.77 to 0.92 ms, and beside 16 synchronous writers from 4.1 to 6.6 ms to 6.7 to 9.0 ms.
While such a write waits for its chain, so do all unlocks on that mount, since nothing says which lock guarded it. Not even SIGKILL ends their wait. It is not cancelled, because its process may have outlived the thread.
An unlock reads the `status` of each thread that has a write in flight.

**Limits.** Three cases remain.

- A killed process's write can land over its successor's if it went through an io_uring's registered file, the process had no descriptor on the mount, and no lock on that mount is released between the two. Its exit sends no request that could wait.
  An exit waits only for the ring's tracked requests (in Linux 6.12.124, `kernel/exit.c:901` and `io_uring/io_uring.c:3242`). On ext4 over a frozen drive, the killed process was reaped too, and its write landed afterwards.
- A write that a holder had already sent to a shared file in another volume is not fenced, because that volume has not given up the host. The promise holds only if the lock is in the volume of the files that it guards.
- By reading alone: the kernel can hold a killed process's asynchronous write back while other processes fill all its places for background requests (`flush_bg_queue` in `fs/fuse/dev.c`). The mount cannot wait for a request that it has not received.

**Left to try.** Nothing for the first case. For the second, pass the former holder's name with the lock, so that the next holder can fence it in each volume.
The second case [did lose data](write-was-sent-again-after-a-lost-lock.md) while the client sent such a write again. It now takes one attempt that the network or a server holds up past the next holder's write, which no run has shown.

**Test.** `test_a_holders_stores_wait_while_its_lock_in_another_volume_is_in_doubt` and `test_an_unlock_waits_for_a_killed_processs_write_to_a_registered_file` in `testing/regressions/test_lost_locks.py`.
In `testing/regressions/test_limits_of_lost_hosts.py`, `test_a_killed_processs_write_to_a_registered_file_does_not_land_late` is expected to fail, and `test_a_lock_that_is_lost_in_one_volume_fences_no_file_in_another` shows that the second case has no fence.
