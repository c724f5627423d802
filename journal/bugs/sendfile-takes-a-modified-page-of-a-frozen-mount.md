# `sendfile` gave a modified page's old bytes while the serving process was frozen

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A program had an unsynced store in one page of a mapping, and its mount's serving process was frozen for over 10 s. Another host then wrote to that page and synced.
On the first host a load waited, but `sendfile` gave the page without that write.

**Found by.** Reading the kernel's source, while [pauses](../paused-mappers.md) were designed.

**Cause.** The supervisor's drop locks the page and waits for its write-back, which nobody answers. That keeps loads from the page. But `sendfile` and `splice` take a cached page without its lock (`filemap_get_pages` in `mm/filemap.c`).

**Fix.** If its drop has gone around a modified page, the supervisor pauses the processes that have such a file open, until the page has gone. A process that only maps the file goes on.
A page that is being read causes no pause: the kernel's stacks of the waiting threads tell the two apart (`mount/src/fuse/write_back_waits.rs`).

**Cost.** After a crash of the serving process, a program with unsynced stores and a descriptor of their file stands still until a successor has answered the write-backs. In an outage, that lasts until the outage ends.

**Test.** `test_sendfile_gives_no_old_bytes_from_the_one_modified_page_of_a_frozen_mount` in `testing/regressions/test_paused_mappers.py`.
