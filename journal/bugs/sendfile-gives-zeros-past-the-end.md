# `sendfile` and `splice` give zeros past the end of a file

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host had shortened an open file. `sendfile` from beyond its new end returned zeros in place of nothing.
It happened twice in 590,000 random calls, both times with hidden callers, and shortly after an ambiguous write had been refused.

**Cause.** The kernel learns that its remembered size is too large from a short answer to a page read. It ignores that answer if the file's
attributes were dropped during the read, and then keeps the zeros. Since [pages have a lease](../leased-pages.md), the mount drops the
attributes itself whenever the remembered size may be too small, and after a refusal it cannot tell which way that size is wrong.

**Fix.** The mount leaves the attributes alone if the read begins at or past the end.

**What remains.** A read that begins inside the file's last page, and a read that is overtaken by a drop of the file's pages. The zeros last
until the next `stat` or `open`. Only the kernel can lower the remembered size. Failing the read would make it ask again after
read-ahead, but would give `SIGBUS` to a mapping with `MADV_RANDOM`.

**Test.** `test_sendfile_gives_nothing_past_the_end_of_a_file_that_another_host_has_shortened` in
`testing/regressions/test_stale_kernel_state.py`, whose case in the last page is expected to fail.
