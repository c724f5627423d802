# After a crash of the mount, a cut read ended where the file never did

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With requests of 1 MiB, an asynchronous read of 8 MiB waited for the storage servers, on a file of 600,000 bytes. Another host extended the file to 3,600,000 bytes, and the reader's serving process crashed. The read gave 1 MiB.

**Found by.** The outside check of the promises, with seed 77213, in bout 4107.

**Cause.** The kernel had [cut the read](asynchronous-read-ends-inside-a-record.md) to 1 MiB. The size at which the mount would have ended it was only in the memory of the process that died, so its successor filled the whole request.

**Fix.** Such a read [is refused](../cut-reads.md) with `EAGAIN`. What decides that is in the recovery table.

**Test.** `test_a_cut_read_ends_where_the_file_did_across_a_crash` in `testing/regressions/test_cut_reads.py`.
