# The read proxy keeps its starter's cores and priority

**Status:** open. **Kind:** broken promise. **Area:** the Python package.

**How it showed.** A loader that was bound to one core, at niceness 19, started the proxy. Another job's reads were then served on that core, at that priority. The cost was not measured.

**Found by.** An outside test of the Python package.

**Cause.** By reading: `python/catena/_proxy.py` keeps only one job's resource limits from binding another.

**Fix.** None has been built. Widen the proxy's affinity, and make the niceness part of its identity.

**Test.** `test_a_job_does_not_read_at_the_priority_of_the_one_that_started_the_proxy` in `testing/regressions/test_ended_jobs.py` is expected to fail. It checks only the niceness, since a test may have only one core.
