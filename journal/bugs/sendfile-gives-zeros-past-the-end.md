# `sendfile` and `splice` give zeros past the end of a file

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host had shortened an open file. `sendfile` from beyond its new end returned zeros in place of nothing.
While another host kept extending and shortening the file, it did so within a few rounds.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel learns that its remembered size is too large from a short answer to a page read. `fuse_read_update_size` takes the size only
`if (attr_ver >= fi->attr_version && size < inode->i_size && ...)`, and keeps the page's zeros in any case. Each drop of pages or attributes raises that version.
So does the short answer to read-ahead that lies further on, which lowers the size only to its own start.

**Fix.** A short page read is answered only once the kernel is seen to have the smaller size, which a [settle](../settled-sizes.md) gives it. An earlier fix failed the reads that a drop had overtaken, and missed those that a write had.

If a punch on this host holds the inode lock and waits for that very page, the size cannot be lowered first. `sendfile` then fails with `EINTR`. A page fault is answered, and [`sendfile` is kept from its page](sendfile-gives-zeros-beside-a-fault-and-a-punch.md).

**Test.** `test_sendfile_gives_no_zeros_and_no_error_beside_truncates_and_writes` in `testing/regressions/test_remembered_size.py`, and the tests named `..._gives_nothing_past_the_end_...` in `test_stale_kernel_state.py`.
