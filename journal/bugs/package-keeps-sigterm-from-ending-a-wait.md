# Once a job has used the package, SIGTERM does not end its wait on a mount

**Status:** fixed. **Kind:** hang. **Area:** the Python package.

**How it showed.** A job with no handler of its own wrote a file through the package, and then waited in `stat` on a mount, for a volume that was down. Six SIGTERMs in 30 s did not end it. Without the package, the first did.

**Found by.** An outside test of the Python package.

**Cause.** The package catches SIGTERM (`python/src/sigterm.rs`), so the mount sees no fatal signal. The package's threads block it, so only the waiting thread could run the handler.

**Fix.** The package's own thread looks for a pending SIGTERM twice a second. If it finds one twice in a row, the action is the package's stand-in for the default, and some thread does not block the signal, it saves the writes and ends the process (`python/src/stuck_sigterm.rs`).
Simply unblocking the signal in that thread would end a program that had blocked it in all of its own.

**Cost.** Two wake-ups a second in each process that has a client. Such a job ends up to a second later than without the package.

**Test.** `test_sigterm_ends_a_wait_on_a_mount_although_the_job_has_used_the_package` and `test_a_sigterm_that_the_job_has_blocked_stays_pending` in `testing/regressions/test_ended_jobs.py`.
