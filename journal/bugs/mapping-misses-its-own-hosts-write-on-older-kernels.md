# On Linux 6.6 to 6.12, a mapping could miss its own host's `pwrite`

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** It was found by reading the kernel's source. The page stays stale until a `stat` or an `open`.

**Found by.** An independent review of the mount.

**Cause.** Those kernels drop a page only before a direct write. A page fault between that drop and the write reads the old bytes again, and
no lease ends to drop them.

**Fix.** If the file has pages, the mount drops the written range itself before it answers the write. This has not been run on such a
kernel.

**Cost.** A write to a file that this host has mapped starts a thread, and is not answered early.

**Test.** None can show it on the kernel that the tests run on. Linux 7.3 also drops the page after the write, and 154,000 writes there
never showed it.
