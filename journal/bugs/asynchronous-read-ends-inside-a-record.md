# An asynchronous read beside an append can end inside a record

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With requests of 1 MiB, another host appended records of 1,300,000 bytes. About 200 of 270 reads of 8 MiB through `io_submit` returned 2 or 3 MiB, a size that the file never had.

**Found by.** A check of recorded calls, on a lab.

**Cause.** The kernel cuts an asynchronous read to its remembered size, rounded up to whole requests (`fuse_round_up` in `fs/fuse/file.c`). The mount filled those requests from a file that had grown past them meanwhile.

**Fix.** If the requests end where that rounding would, and the file has grown past them, the read ends at the size that the kernel had when its first request was served.
Refusing such a read with `EINTR` was built first. It refused 199 reads in the same check, and would also refuse a reader that follows a log in calls of exactly 1 MiB, which looks the same.

**What is left.** The mount cannot tell that a read was cut if the size is raised between the kernel's look at it and the first request, as while the buffer is paged in.
`fuse_direct_IO` reads `i_size` once, and calls `iov_iter_truncate(iter, fuse_round_up(ff->fm->fc, i_size - offset))`. The requests are then those of a shorter read that began after the append, and `io_submit` has returned before the mount can look.
To end that other read at the old size would be a false end of file.
Beside an overwrite, the read can have [the new bytes and the old length](cut-read-mixes-new-bytes-with-an-old-length.md).

**Cost.** Such a read gives `EINTR` if a chunk ends between that size and the end of its requests, and the file outgrows them only after that chunk has been read.

**Test.** `test_an_asynchronous_read_beside_an_append_ends_between_records` in `testing/regressions/test_split_reads.py`. Its case `submission` is expected to fail.
