# One `sendfile` or `splice` returns two versions of a chunk

**Status:** not a bug. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host overwrote a chunk during the call. The call returned the old bytes up to some page, and the new ones after it.
So does a copy out of a mapping. Each page is current when it is read, and `read` returns the chunk whole.

**Found by.** The outside check of the promises.

**Cause.** The kernel moves a few pages at a time, and does not tell the mount where the call begins or ends.
[The lease for pages](../leased-pages.md) can therefore go back in the middle of a call.

**Fix.** None is possible in the mount, short of stopping all writers for as long as the file is open.

- No open flag keeps these calls out of the page cache. `fuse_splice_read` in `fs/fuse/file.c` is `if (fuse_file_passthrough(ff) && !(ff->open_flags & FOPEN_DIRECT_IO))
  return fuse_passthrough_splice_read(...); else return filemap_splice_read(...);`, and passthrough needs a local file. A patch of May 2026 uses `copy_splice_read`
  for `FOPEN_DIRECT_IO`, but that too is given one pipe's worth at a time.
- `filemap_splice_read` begins with `len = min_t(size_t, len, npages * PAGE_SIZE)`, where `npages` is the pipe's free room, and sends no request for a page that is cached.
  So a call can begin, wait for its socket and go on, and the mount hears nothing of it. A copy out of a mapping is no call at all.
- Failing a later page would only make the call return short, and its caller would then send the new bytes after the old ones all the same.

Two experiments on Linux 7.3 confirm this. A `sendfile` of 1 MiB of cached pages finished while the mount's process was stopped, so it made no request.
And a mount was built that kept the lease for as long as any thread that had read a page of the file was in `sendfile`. That gave one version in the test below, but the other host's write waited until the socket was read, 15 s later.
It still mixed two versions if the caller was hidden, or if another thread had read the pages. So it would let any reader hang the writers and not keep the promise, and it was not kept.

On ext4 and tmpfs the same test mixes two writes too. Use `read`, or a lock, if the file may be overwritten meanwhile.

**Test.** `test_one_sendfile_gives_each_page_as_it_is_when_its_turn_comes` in `testing/regressions/test_kernel_limits.py`, on a mount and on a local disk.
