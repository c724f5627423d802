# A read of over 16 MiB that reaches a bad chunk returns a short count

**Status:** partly fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** With requests of 1 MiB, a `pread` of 4 MiB whose second half was corrupt on every copy returned about 2 MiB, and no error. The next read gave `EIO`, but a program that takes a short count for the end of the file makes none.

**Found by.** Reading the code.

**Cause.** If a later part of a synchronous call fails, the kernel returns the count of the earlier parts: `fuse_direct_io` in `fs/fuse/file.c` ends with `res > 0 ? res : err`.

**Fix.** The mount reads a call of up to 16 MiB at its first part, whose error reaches the caller.

**What is left.** A longer read is short if it fails after its first 16 MiB. A call can have 2 GiB, so the mount would have to keep that much, or read every long call twice.

**Cost.** Those bytes wait in memory for their parts, in up to half of `--call-memory-mib`. If that is used up, they are read twice. A request of 1 MiB costs a look at its caller even if it ends with a chunk, or is of a snapshot.

**Test.** `test_a_split_read_that_reaches_a_corrupt_chunk_gives_eio` in `testing/regressions/test_split_reads.py`. Its case of over 16 MiB is expected to fail.
