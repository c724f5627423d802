# A lock that another thread had unlocked gave `EIO` at the next failover

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** One thread of a process took an `fcntl` lock while another unlocked the same range. After the next meta failover, the process's descriptors of that file gave `EIO`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The client forgets a range before it sends the unlock, and records a lock after the reply. If meta took the lock first and then the unlock, the client kept a record of a lock that did not exist.
It claimed that lock from the next leader, and concluded that it had been lost.

**Fix.** A holder's lock and unlock of the same bytes go to meta one after the other, in the order of their arrival.

**Cost.** An unlock waits while the same holder is asking for those bytes: for up to a second if another holder is in the way, or until a dead writer has been fenced. Threads that race in this way made about a quarter fewer calls in one run on a busy lab.

**Test.** `a_lock_that_another_thread_has_unlocked_is_not_missed_at_a_failover` in `crates/catena/tests/files/locks.rs`.
