# On Linux 6.6 to 6.12, a mapping can miss its own host's `pwrite`

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** It was found by reading the kernel's source. The page stays stale until a `stat` or an `open`.

**Cause.** Those kernels drop a page only before a direct write. A page fault between that drop and the write reads the old bytes again, and no lease
ends to drop them.

**Fix.** Not yet attempted. If a page read overlapped a write, drop that range afterwards.

**Test.** None can show it on the kernel that the tests run on. Linux 7.3 also drops the page after the write, and 154,000 writes there never showed
it.
