# `sendfile` of a file's last page could give `EINTR` for ever

**Status:** fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** Once, under a mixed load, Python's `os.sendfile` of a file's last byte had not returned after 100 s. Another host had renamed the
file, so it probably had several FUSE nodes, and it had been shortened. No trace of the mount was kept. The test below hangs in the same call every time.
The previous release passes it.

**Found by.** An outside tester of the promises. The developer found the cause by reading.

**Cause.** Nothing waited: the call gave `EINTR` each time, and Python repeated it. If the remembered size may be too large, a splice's read of the last
page [fails when a drop has overtaken it](sendfile-gives-zeros-past-the-end.md). The mount counted drops in 251 counters, by the remainder of the node's ID.
A page read drops the same pages of the file's other nodes. So if two of them shared a counter, every read of the last page seemed to be overtaken.
A long drop of an unrelated file that shared the counter had the same effect while it lasted.

**Fix.** The mount counts drops for each node, while a read or a drop of that node is in progress.

**Cost.** A lock and a hash table in place of two atomic counters, for each page read and each drop. Not measured.

**Test.** `test_sendfile_of_the_last_page_ends_whichever_other_nodes_have_pages` in `testing/regressions/test_aliases.py`, and the test in `crates/mount/src/fuse/drops.rs`.
