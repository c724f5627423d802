# On a busy host, a valid append gave `EINTR`

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** With chaos confined to two busy cores, an append on an ordinary mount gave `EINTR` after 1.3 s, and another after 2.1 s.

**Found by.** `catena-test chaos`.

**Cause.** A caller's system call shows in `/proc` only once the caller sleeps, and for that it needs a core. [An inspection](users-memory-hung-the-mount.md) was given up after
a second, whatever it was waiting for, and the call was then refused like a hidden caller's. The mount's waits for a drop of pages, and for a change of the remembered size,
counted their second in the same way.

**Fix.** These deadlines count only the time for which the thread that does the work sleeps. An inspection goes on for as long as it is woken at least once a second, as it is while it
waits for its caller to get a core. A thread that waits for a core can also hold the lock on the caller's memory, so an inspection may stay blocked for ten seconds if the caller's process has a thread that can run.

A user can starve her own threads. So at most 256 of one user's inspections, and 512 in all, go on for over a second, and none may compute for over five.

**Cost.** A call whose memory never arrives is answered after ten seconds and not one, if its process keeps a core busy.

**Test.** `test_a_caller_that_gets_no_core_for_seconds_is_not_refused` in `testing/regressions/test_inspected_callers.py`, and those in `crates/mount/src/fuse/inspections.rs`.
