# A read of over 16 MiB that reaches a bad chunk returns a short count

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** With requests of 1 MiB, a `pread` of 4 MiB whose second half was corrupt on every copy returned about 2 MiB, and no error. The next read gave `EIO`, but a program that takes a short count for the end of the file makes none.

**Found by.** Reading the code.

**Cause.** If a later part of a synchronous call fails, the kernel returns the count of the earlier parts: `fuse_direct_io` in `fs/fuse/file.c` ends with `res > 0 ? res : err`.

**Fix.** The mount reads all of a call at its first part, whose error reaches the caller. The bytes wait in memory for their parts, in up to half of `--call-memory-mib`. Those that do not fit are read twice.
So a read is short only if bytes that were readable when it began are lost during the call.

**Cost.** On a lab with no host cache, reads of 64 MiB fell from about 2.4 to 1.7 GiB/s, and reads of 512 MiB from 2.3 to 1.4. Reads of 16 MiB did not change. (That compares a release build with a development build.)
Any request that may be a part costs a look at its caller, even if it ends with a chunk, or is of a snapshot.

**Test.** `test_a_split_read_that_reaches_a_corrupt_chunk_gives_eio` and `test_a_read_that_is_too_long_to_keep_gives_eio_for_its_last_chunk` in `testing/regressions/test_split_reads.py`.
