# Some hangs were seen once, and never traced

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Crash recovery hung once on Linux 6.18 while a page was being both read and dropped. On an overloaded machine, a mapped read was unfinished after 103 s, and another took 60 s beside writers.
In `catena-test chaos` with seed 626423, on four cores that also compiled, two mounts' loads from one file made no progress for 20 to 114 s. Two other mounts had the file open for writing, and passed its ownership between them every 3 s meanwhile.

**Found by.** The tests on other kernels, and the outside check of the promises.

**Cause.** Unknown. The reads may have been starved: a page can be dropped before its faulting thread has run, and a grant can be recalled before it has arrived.

**Fix.** None has been built. After a repeated fault, let the drop wait for the thread. After a lost grant, let the recall wait longer.

**Test.** None, because none of them has repeated on demand.
