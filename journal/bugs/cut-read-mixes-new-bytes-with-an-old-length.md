# An asynchronous read can have a file's new bytes and its old length

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With requests of 1 MiB, a host read 8 MiB of a file of 4.7 MB through `io_submit`, while another replaced it with one write of 7.0 MB. The read gave the first 4.7 MB of that write.
In a second case one call extended the file and a later one overwrote it. A read through io_uring had the overwrite, and ended at the old size.

**Found by.** A check of recorded calls against the promises.

**Cause.** The kernel cuts such a read to its remembered size, rounded up to whole requests (`iov_iter_truncate` in `fuse_direct_IO`, `fs/fuse/file.c`), and takes no longer answer.
If the file had grown past those requests, the mount ended the read at the old size. That is right only if the bytes before it are still the old ones, and a reader's host cannot tell a later overwrite from appends alone.

**Fix.** Such a read [is refused](../cut-reads.md) with `EAGAIN`. The size has been raised by then, so its repetition is whole.
A follower could instead delay its answer to the new size until such reads have their bytes. That was not built: a reader whose buffer is being paged in would hold up every writer.

The same check flagged a `copy_file_range` that returned a short count at a chunk's end, beside such a write. [That is deliberate](../shown-sizes.md#copies), and the next call copies the rest.

**Test.** `test_an_asynchronous_read_has_no_newer_bytes_than_its_length` in `testing/regressions/test_split_reads.py`.
