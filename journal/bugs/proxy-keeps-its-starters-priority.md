# The read proxy keeps its starter's cores and priority

**Status:** fixed. **Kind:** broken promise. **Area:** the Python package.

**How it showed.** A loader that was bound to one core, at niceness 19, started the proxy. Another job's reads were then served on that core, at that priority. The cost was not measured.

**Found by.** An outside test of the Python package.

**Cause.** `python/catena/_proxy.py` keeps only one job's resource limits from binding another.

**Fix.** The proxy adds each new user's cores to its own (`client/src/proxy/cores.rs`). Taking all of the host's cores was simpler, but put it on cores that none of its users was allowed. The niceness and the scheduling policy are part of its identity, since an ordinary user cannot raise them again.

**Cost.** Jobs with different priorities have separate proxies and caches.

**Test.** `test_a_job_does_not_read_at_the_priority_of_the_one_that_started_the_proxy` in `testing/regressions/test_ended_jobs.py`.
