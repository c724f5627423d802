# On a busy machine, a queue of 2,000 waiters for a lock all but stopped

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Each of 2,000 threads on one mount unlocked as soon as it had the `flock`. After 30 s only a handful had had their turn.

**Found by.** An independent review of meta.

**Cause.** Every waiter asks meta again each second, or at once beyond 512 of them. Each request takes the inode's lock and rebuilds the recovery
records of all the waiters.

**Fix.** After its first refusal, a caller that holds no lock on the file takes turns with those that want the same lock, since all of them would get
the same answer. Only 16 of them ask meta at a time. A request saves only its own holder's recovery records.

**Cost.** A host with over 16 waiters for one lock gets a smaller share of it than before, beside other hosts.

**Test.** `test_a_queue_of_2000_waiters_for_a_lock_moves` in `testing/regressions/test_client_stalls.py`.
