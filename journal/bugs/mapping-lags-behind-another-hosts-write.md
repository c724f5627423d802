# Mappings, `sendfile` and `splice` lagged behind another host's synced write

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With no fault, they gave old bytes for about a second after another host's `fsync` had returned.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** The kernel may cache pages under a shared lease. The mount drops them once a second, and no recall waits for that.

**Fix.** The kernel reads a page only under a cached or owned lease, which goes back only once the pages have been written back and dropped.
See [the lease for pages](../leased-pages.md). One call [can still return two versions of a chunk](sendfile-mixes-two-writes.md).

**Cost.** Hosts that map a file and hosts that write it take turns. That entry has the figures.

**Test.** `test_cached_pages_show_another_hosts_synced_write` in `testing/regressions/test_stale_kernel_state.py`.
