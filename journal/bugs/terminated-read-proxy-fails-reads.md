# Python: reads failed while the read proxy was being terminated

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** The read proxy got SIGTERM while 24 loaders were reading through it. Seven of them failed with `ENOTCONN`, "the client has been shut down", although a new proxy should have taken over.

**Cause.** The proxy hands back its leases before it exits, and meanwhile answered each request with its stopped client's error.

**Fix.** A process that gets this answer asks again, until the proxy has gone and a new one serves it.
A call also gave the proxy up after five new connections, which a starved thread could spend on five proxies that were terminated in turn. Its process then read through its own connection. The limit is now twelve,
so it takes 1.3 s and not 0.2 s to give up on a proxy that cannot start.

**Test.** `test_a_proxy_that_is_terminated_fails_no_read_on_its_way_out` in `python/tests/test_proxy.py`.
