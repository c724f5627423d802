# Python: reads failed while the read proxy was being terminated

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** The read proxy got SIGTERM while 24 loaders were reading through it. Seven of them failed with `ENOTCONN`, "the client has been shut down", although a new proxy should have taken over.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The proxy hands back its leases before it exits, and meanwhile answered each request with its stopped client's error.

**Fix.** A process that gets this answer asks again, until the proxy has gone and a new one serves it.
A call also gave the proxy up after five new connections, even if each had brought that answer. Its process then read through its own connection.
Now only connections that break without any answer count, and only twelve in a row. So it takes 1.3 s and not 0.2 s to give up on a proxy that cannot start.

**Test.** `test_a_proxy_that_is_terminated_fails_no_read_on_its_way_out` in `python/tests/test_proxy.py`, and `a_call_outlasts_any_number_of_proxies_that_say_they_are_stopping` in `crates/client/src/proxy/tests.rs`.
