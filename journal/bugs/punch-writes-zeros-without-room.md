# A punch writes zeros, and asks for no room

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** The unwritten middle of each chunk of a sparse file of 2 MiB was punched. That used all 970 MiB of free space, and another host's log lost writes that had returned.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** A hole that ends inside a chunk is written as zeros, even beyond the chunk's stored length (`client/src/write/holes.rs`), and needs no room (`client/src/write/quota.rs`).

**Fix.** A punch that ends inside a chunk first reads that part, and writes zeros only up to the last byte that is not zero.

**Cost.** A read of up to one chunk for each such punch.

**Test.** `test_a_punch_of_bytes_that_were_never_written_takes_no_space` in `testing/regressions/test_room.py`.
