# An append that outlasted its lease was not announced to a new follower

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An append waited 12 s for its chain, and another host began to follow the file's size meanwhile. After the append had returned, that host's kernel still ended reads before it.

**Found by.** The simulator of files.

**Cause.** Meta tells only the holders of write leases that a follower has come. The writer had given its idle lease back while the append waited, and still believed that nobody followed.

**Fix.** A write that ends without a write lease is always announced.

**Test.** `test_an_append_that_outlasts_its_lease_is_announced_to_a_new_follower` in `testing/regressions/test_growing_files.py`.
