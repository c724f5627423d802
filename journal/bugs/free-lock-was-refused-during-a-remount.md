# A free lock was refused while its last holder's host was being remounted

**Status:** fixed. **Kind:** wrong answer. **Area:** locks.

**How it showed.** One host locked a file and closed it. After that `close` had returned, another host's `LOCK_NB` gave `EAGAIN`: 137 times beside 233 remounts, and never without them.

**Found by.** An outside test of the Python package and the mount.

**Cause.** Before it refuses a lock, meta asks the holder's mount, which first receives the closes that its kernel has queued. During a handover nobody receives them, and the mount confirmed the lock all the same.

**Fix.** It answers only once it has received them. If the handover succeeds, meta asks the successor, which waits likewise until it serves.

Meta still [gives up on a holder](free-lock-was-refused-beside-an-expiring-host.md) that has not answered for 2 s.

**Test.** `test_a_lock_that_a_close_has_freed_is_not_refused_during_a_remount`.
