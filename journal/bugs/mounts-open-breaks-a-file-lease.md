# The mount's own `open` can break a program's file lease

**Status:** open. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** It has not been seen. A program that takes `F_SETLEASE` just as the mount opens its mapped file gets `SIGIO`, which kills it by default.

**Found by.** Reading the code.

**Cause.** The mount looks for leases in `/proc/locks` (`mount/src/fuse/file_leases.rs`), and opens the file up to 25 ms later, [to keep its pages](read-into-a-mapping-loses-the-bytes.md).

**Fix.** None has been built. Keep the pages through a descriptor that exists before a lease can, at the price of refusing the lease.

**Test.** None, because a test cannot hold the mount between its look and its `open`.
