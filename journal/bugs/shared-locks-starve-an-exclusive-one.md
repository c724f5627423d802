# Shared locks starve an exclusive one

**Status:** fixed. **Kind:** hang. **Area:** writes, locks and syncs.

**How it showed.** PyTorch's `file://` rendezvous of 64 ranks did not finish in 110 s. It takes 1 s on a local disk.

**Found by.** Trying the public bug reports of other file systems on a lab.

**Cause.** Meta granted a shared lock whenever no exclusive one was held, as Linux does. But here each lock and unlock takes a commit, so the locks of ranks that poll always overlapped.

**Fix.** While a call waits for an exclusive lock, new calls for shared ones [pause](../fair-locks.md).

**Cost.** Such a call can wait for 0.5 to 4 s although its lock is free.

**Test.** `an_exclusive_lock_is_granted_among_shared_ones_that_always_overlap` in `crates/meta/src/volume/tests/lock_turns.rs`.
