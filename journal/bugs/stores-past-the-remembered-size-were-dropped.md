# Stores past the remembered size were dropped

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A host mapped more than a file held, and another host extended the file. The mapping showed the new bytes, but stores to
them were gone after `msync`.

**Found by.** An independent review of the mount.

**Cause.** The kernel crops a write-back at the remembered size, which only `stat` and `open` raised.

**Fix.** The mount raises that size before it answers a page read. A page that lies wholly past it [can still give
`SIGBUS`](false-end-of-file-at-the-remembered-size.md), which loses nothing.

**Test.** `test_a_store_to_bytes_that_another_host_has_added_is_saved` in `testing/regressions/test_mapped_stores.py`.
