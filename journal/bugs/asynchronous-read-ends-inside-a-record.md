# An asynchronous read beside an append can end inside a record

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With requests of 1 MiB, another host appended records of 1,300,000 bytes. About 200 of 270 reads of 8 MiB through `io_submit` returned 2 or 3 MiB, a size that the file never had.

**Found by.** A check of recorded calls, on a lab.

**Cause.** The kernel cuts an asynchronous read to its remembered size, rounded up to whole requests (`fuse_round_up` in `fs/fuse/file.c`). The mount filled those requests from a file that had grown past them meanwhile.

**Fix.** The mount [refuses a read that may have been cut](../cut-reads.md) at a size which the file has outgrown. The error is `EAGAIN`, and the kernel has the new size by then.
Release 0.3.0 ended such a read at the old size instead. It could not know that size if the file grew while the read's buffer was being paged in.

**Cost.** An asynchronous read of a growing file can be refused although it was not cut, if it has the length of a cut one. That journal entry has the conditions.

**Test.** `test_an_asynchronous_read_beside_an_append_ends_between_records` in `testing/regressions/test_split_reads.py`.
`test_a_read_that_was_cut_before_the_file_grew_is_refused_and_can_be_repeated` in `test_cut_reads.py`, whose other tests check that a finished file is never refused.
