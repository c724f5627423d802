# An append that outlasted its lease was not announced to a new follower

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An append waited for a frozen storage server, and another host opened the log meanwhile. After the append had returned, that host's copies and asynchronous reads ended before it.

**Found by.** A test of shared logs beside a frozen server, on a lab.

**Cause.** Meta tells only the holders of write leases that a follower has come. The writer had given its idle lease back while the append waited, and still believed that nobody followed.

**Fix.** A write that ends without a write lease is always announced.

**Cost.** One more call to meta for such a write.

**Test.** `test_an_append_that_outlasts_its_lease_is_announced_to_a_new_follower` in `testing/regressions/test_every_read_agrees.py`.
