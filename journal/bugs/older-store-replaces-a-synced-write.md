# Another host's older store could replace a synced write

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Two hosts had stored to their mappings of a file that had not changed for 30 s. One of them then wrote over the other's store, or punched a hole there, and synced.
The file ended up with the older store, or the other host's `fsync` gave `EIO`. It happened in up to half of the tries, with no fault, and even after the other host's `munmap`. It came with [the lease for pages](../leased-pages.md).

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A host with stores gets the file ahead of the calls that wait, and so does a truncate under modified pages. Of two such hosts one must be first.
It then used that ownership for its later calls too, although the other host's stores were still to be applied. Only reads waited.

**Fix.** Ownership that may have come ahead of other hosts' stores serves only to apply this host's own (`owns_only_for_stores`). Any other call gives the file up, and asks again behind them.

**Cost.** After a truncate under modified pages, or a drop of modified pages under a cached lease, the next call waits for the drop and takes a commit and a new lease.

**Test.** `test_a_host_that_has_stores_too_replaces_a_value_that_was_stored_before` and `test_a_write_after_a_truncate_under_modified_pages_replaces_a_value_that_was_stored_before`
in `testing/regressions/test_mapped_stores.py`.
