# A write-back put zeros over another host's synced bytes

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** One host had many modified pages. Another truncated the file's footer away, wrote a new one and synced it, while the
first called `stat`. The new footer became zeros.

**Found by.** An independent review of the mount.

**Cause.** On seeing a smaller size, the kernel zeroes the end of its last page. The write-back took those zeros for stores.

**Fix.** The other host's truncate waits until the pages have been written back and dropped: see [the lease for pages](../leased-pages.md).
If a lease was lost instead, `stat` and lookups wait for the drop.

**Test.** `test_a_write_back_keeps_the_footer_that_another_host_has_replaced` in `testing/regressions/test_mapped_stores.py`.
