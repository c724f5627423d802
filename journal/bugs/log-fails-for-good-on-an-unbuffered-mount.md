# Before Linux 6.18, a pause ends a job's log although it has lost nothing

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A job appended a line to its log with `O_APPEND`. Its mount was then frozen until another host's `stat` had taken the lease. The line was intact, but every later append through that descriptor failed.
A job cannot open its standard output again. Release 0.2.0 has the bug too.

**Found by.** Running the regression tests with `--syncfs=false`, and then this case on Debian's Linux 6.1.

**Cause.** [The fix for logs](log-fails-for-good-after-a-pause.md) leaves out synchronous handles (`file.options.sync` in `client/src/write/mod.rs`).
A mount that [gets no `syncfs`](../../docs/install.md#mounts-without-syncfs) makes every write synchronous, so by default that fix never applies before Linux 6.18.

**Fix.** Only a program's own `O_SYNC`, which each request carries, keeps appends from going on. On such a mount they are durable when they return, as before the pause.

**Cost.** None. The first append after the pause still gives `EIO`.

**Test.** `test_a_log_that_has_lost_nothing_can_be_appended_to_after_a_pause` in `testing/regressions/test_unbuffered_mounts.py`.
