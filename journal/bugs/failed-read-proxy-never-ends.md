# Python: loaders hung for good after an outage

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** A worker needed a new read proxy while the managers were out of reach for longer than `wait_seconds`. The cluster came back, and the worker never returned from its first call.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A proxy that has not reached the cluster answers every request with the reason, and ended only after 20 ms without a connection. A worker that waits out the outage asked again at once.
So the failed proxy never ended, and every process of that user on the host got its answer.

**Fix.** Such a proxy ends after 250 ms, however busy it is. The next request starts a new one.

**Test.** `test_loaders_that_wait_out_an_outage_do_not_keep_alive_the_proxy_that_gave_up` in `python/tests/test_proxy.py`.
