# A job got another job's `wait_seconds` through the proxy

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A job with `wait_seconds=300` got `TimeoutError` after 5 s, because another job had started the proxy 25 s earlier.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The proxy's own time-out was passed on as it was.

**Fix.** A process tries again until its own limit. A proxy waits 30 s at most, so a shorter limit can be exceeded by that much.

**Test.** `test_a_job_waits_for_its_own_limit_although_another_has_started_the_proxy` in `python/tests/test_proxy_sharing.py`.
