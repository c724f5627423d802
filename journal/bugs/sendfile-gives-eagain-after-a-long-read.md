# `sendfile` can give `EAGAIN` from a descriptor with `O_DIRECT`

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** Twice, with requests of 1 MiB and no fault, a blocking `sendfile` gave `EAGAIN` while other hosts truncated and extended its file. The descriptor had made a read of 8 MiB, and its process had used io_uring.

**Found by.** An outside check of the clients' record against the promises.

**Cause.** Probably, by reading: the mount takes the call for an asynchronous read that the kernel has cut, and refuses it (`mount/src/adapter/cut_reads.rs`). Its look at the caller knows the arguments only of reads and writes.

**Fix.** None has been built. Count a request that fits the descriptor and the offset of the thread's `sendfile` or `splice` as synchronous.

**Test.** None, because only a random mix of calls has shown it, and the order has not been forced.
