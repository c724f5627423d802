# Mappings, `sendfile` and `splice` lag behind another host's synced write

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With no fault, they gave old bytes for about a second after another host's `fsync` had returned. One `sendfile` could return two
versions of one chunk.

**Cause.** The kernel may cache pages under a shared lease. The mount drops them once a second, and no recall waits for that.

**Fix.** Not yet attempted. Let the kernel read a page only under a cached or owned lease, and return that lease only once the pages have been
dropped.

**Test.** `test_cached_pages_show_another_hosts_synced_write` in `testing/regressions/test_stale_kernel_state.py`.
