# A new size made the kernel zero another host's bytes in a mapped page

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Another host had extended a file. This host read the file's old last page through a mapping, and called `fallocate` at the same time.
The page then showed zeros from the old end of the file on, and a store to it wrote those zeros back. With `ftruncate` or `chmod`, the zeros
showed only for a moment. `catena-test races` found this about once in six minutes.

**Found by.** `catena-test races`.

**Cause.** When the answer to one of those calls raises the remembered size, newer kernels zero the last page from the old size on. The kernel
first waits for a read of that page, so it zeroed the bytes that the read had just brought.

**Fix.** The mount raises the remembered size before it answers, which leaves the kernel nothing to zero. A `fallocate` first has the last page dropped.

**Cost.** Such a call starts a thread, if the remembered size may be too small.

**Test.** `test_a_new_size_zeroes_none_of_another_hosts_bytes_in_a_page_that_is_being_read` in `testing/regressions/test_mapped_stores.py`.
