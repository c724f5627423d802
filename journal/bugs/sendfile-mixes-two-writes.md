# One `sendfile` or `splice` returns two versions of a chunk

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host overwrote a chunk during the call. The call returned the old bytes up to some page, and the new ones after it.
So does a copy out of a mapping. Each page is current when it is read, and `read` returns the chunk whole.

**Cause.** The kernel moves a few pages at a time, and does not tell the mount where the call begins or ends.
[The lease for pages](../leased-pages.md) can therefore go back in the middle of a call.

**Fix.** None is known. Keeping the lease for longer only makes it rarer, because the call may wait for its socket for any length of time.

**Test.** `test_one_sendfile_gives_one_version_of_a_chunk` in `testing/regressions/test_stale_kernel_state.py`, which is expected to fail.
