# A late reply to `stat` cut off stores to a file that had grown again

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Another host shortened a mapped file, and a thread that was short of a core called `fstat`. The other host then wrote the file back to its old length.
A later store through the mapping was lost although `msync` succeeded, and `sendfile` stopped at the shorter size. The previous release does the same.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The caller of `stat` applies the reply itself, whenever it next runs. The kernel ignores the reply if the remembered size has been raised meanwhile.
But the kernel still had the old length, so the raise changed nothing, and the file had no pages to drop. The smaller size was applied after the store, and cut the page.

**Fix.** If the mount has reported a smaller size than the kernel may have, it drops the file's attributes before it raises the size for another host. That makes the kernel ignore the reply.

Two more orders of events were found by reading. The mount's own thread could stall after it had fetched the smaller size, so that the announcement found nothing to do. It now drops the attributes before
such a reply. And a second `stat` could see the growth before its announcement, which hid the first reply. The mount now remembers the least size that may be on its way.

**Cost.** The kernel also ignores any other reply that is on its way then, as after any raise that changes the size.

**Test.** `test_a_store_outlives_a_late_stat_from_when_the_file_was_shorter` in `testing/regressions/test_stale_kernel_state.py`, and
`no_order_of_calls_beside_another_hosts_growth_misleads_the_mount` in `crates/mount/src/kernel/size_model.rs`.
