# Once a job has used the package, SIGTERM does not end its wait on a mount

**Status:** open. **Kind:** hang. **Area:** the Python package.

**How it showed.** A job with no handler of its own wrote a file through the package, and then waited in `stat` on a mount, for a volume that was down. Six SIGTERMs in 30 s did not end it. Without the package, the first did.

**Found by.** An outside test of the Python package.

**Cause.** By reading: the package catches SIGTERM (`python/src/sigterm.rs`), so the mount sees no fatal signal. The package's threads block it, so only the waiting thread could run the handler.

**Fix.** None has been built. Have the package's own thread watch for a pending SIGTERM.

**Test.** `test_sigterm_ends_a_wait_on_a_mount_although_the_job_has_used_the_package` in `testing/regressions/test_ended_jobs.py` is expected to fail.
