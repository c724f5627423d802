# `SIGQUIT` and `SIGABRT` did not end a call that waited for the cluster

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** With all servers down, a blocked `dd` outlived `SIGQUIT` and `SIGABRT`. `SIGTERM` and `SIGKILL` ended it.

**Found by.** A check of the mount's assumptions against the kernel's source.

**Cause.** The mount ended a wait only if the caller had a pending `SIGKILL`. The kernel does not turn a signal that dumps core into one (`complete_signal` in `kernel/signal.c`).

**Fix.** Such a signal counts too, unless the caller blocks, ignores or catches it, or is being traced (`mount/src/fuse/core_signals.rs`).

**Test.** `test_a_signal_that_dumps_core_ends_a_call_that_waits_for_the_cluster` in `testing/regressions/test_assumptions_about_the_kernel.py`.
