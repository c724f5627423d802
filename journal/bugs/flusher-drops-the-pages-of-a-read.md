# Before Linux 6.18, the mount's own flush can lose a read into a mapping

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A program fills a shared mapping with `O_DIRECT` reads of another file system, and calls `msync` at the end. If the sync block is written during one read, that read's bytes are lost.
On a lab, with an `fsync` of the loop device in place of the flusher, `msync` gave `EIO`. On an emulated Linux 6.12 it succeeded, and the file had zeros.

**Found by.** A review of the design.

**Cause.** The kernel's flusher writes the sync block about every 35 s. The mount takes that for `syncfs`, and saved stores by dropping the pages of every file that is open for writing. A drop loses the bytes of a read that has pinned those pages.

**Fix.** Such a save now calls `sync_file_range` on the mount's own descriptor of the file, which drops nothing (`write_back_for_sync` in `mount/src/workers.rs`).
Before Linux 6.16 that call returns once the kernel has queued copies of the pages, so the save then waits for those. It does not wait for later copies, as a drop does: nothing holds the stores up, so those may never end.

**Cost.** While a file that is open for writing has pages, each save reads `/proc/locks` and opens that file, which `inotify` reports. Beside a process that kept storing, `syncfs` took 0.05 to 0.34 s in place of 0.02 to 0.24 s, in six calls each on a busy machine.
On the emulated 6.12, and beside a build, it took 0.9 to 4.1 s in place of 0.3 to 0.6 s.
In return, such a file's pages need not be read again every 35 s.

**Still open** where the mount drops the file's pages as before:

- The mount point is covered, moved or detached. A private mount would wait for any `syncfs` in progress, which is waiting for this save.
- The file has a lease (`F_SETLEASE`), which the open would break.
- Before Linux 6.16, over 1,000 write-backs stay in flight for a second. The kernel may then be keeping the file's copies back, and only a drop stops the stores that fill its queue.
  The first version waited for that without limit. On an emulated 6.12, beside a process that kept storing at random, one `syncfs` of six then took 28 s.

From Linux 6.18 the flusher causes no save. A program's own `syncfs` or `sync` still drops the pages there, and [that loss is usually reported](read-into-a-mapping-loses-the-bytes.md).

**Test.** `test_a_read_into_a_mapping_survives_the_flushers_write_of_the_block` in `testing/regressions/test_sync_block.py`. Its case of a covered mount point is expected to fail.
`test_syncfs_saves_the_stores_to_a_file_that_is` there checks that both ways save the stores.
