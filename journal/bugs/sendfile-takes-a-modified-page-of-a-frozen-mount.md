# `sendfile` gives a modified page's old bytes while the serving process is frozen

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A program had an unsynced store in one page of a mapping, and its mount's serving process was frozen for over 10 s. Another host then wrote to that page and synced.
On the first host a load waited, but `sendfile` gave the page without that write.

**Found by.** Reading the kernel's source, while [pauses](../paused-mappers.md) were designed.

**Cause.** The supervisor's drop locks the page and waits for its write-back, which nobody answers. That keeps loads from the page. But `sendfile` and `splice` take a cached page without its lock (`filemap_get_pages` in `mm/filemap.c`).

**Fix.** None yet. The supervisor pauses a file's users only if its drop is slow, or gives up behind about a hundred modified pages. It could also pause them whenever a modified page is left.
Then every process that has an unsynced store would be paused along with a frozen mount. Many tests freeze a mount under their own stores, and would first have to move those to another process.

**Test.** `test_sendfile_gives_no_old_bytes_from_the_one_modified_page_of_a_frozen_mount` in `testing/regressions/test_paused_mappers.py` is expected to fail.
