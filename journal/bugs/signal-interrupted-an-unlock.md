# A signal interrupted an unlock

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** One thread waited for a lock, and another unlocked the file with `F_SETLKW` while a timer sent signals. The unlock gave `EINTR`, which a local file system never does.
A program that did not repeat it would have kept its locks.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount ended every `SETLKW` request at any signal, but the kernel sends unlocks that way too. That became easy to meet once an unlock
[waited for its holder's other requests](racing-lock-and-unlock-gave-eio-at-a-failover.md).

**Fix.** An unlock ends only for a signal that kills its caller, as other calls do.

**Test.** `test_a_signal_does_not_interrupt_an_unlock` in `testing/regressions/test_posix_gaps.py`.
