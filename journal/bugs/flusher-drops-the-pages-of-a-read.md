# Before Linux 6.18, the mount's own flush can lose a read into a mapping

**Status:** open. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** By reading. A program fills a shared mapping with `O_DIRECT` reads for some minutes, and calls `msync` at the end. Some of the file may then have old bytes, with no error before Linux 6.16.

**Found by.** A review of the design.

**Cause.** The kernel's flusher writes the sync block about every 35 s. The mount takes that for `syncfs`, and drops the pages of every file that is open for writing. A drop loses the bytes of a read that has pinned those pages.

**Fix.** None has been built. Save the stores through the mount's own descriptor (`write_back_pages` in `mount/src/adapter/own_files.rs`), which drops nothing. By reading, two things stand in its way:

- Before Linux 6.16, `sync_file_range` returns once the kernel has queued copies of the pages. The save must then also wait for those, as a drop does.
- If the mount point is covered, the mount opens its files through a private mount, which waits for any `syncfs` in progress. That is the very call that the save serves, so the save must then still drop.

**Test.** None, because the loss has not been produced on a lab. It needs an older kernel than the tests run on, and minutes of reads.
