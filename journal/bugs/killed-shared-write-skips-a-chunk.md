# A killed process's write can land in some of its chunks only

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A process was killed while it kept overwriting a file of three chunks with one `pwrite`. In one round of 24, another host read the last write's first and third chunks, and the previous write's second. Each chunk was whole.

**Found by.** An outside check of the clients' record against the promises.

**Cause.** Probably, by reading: a write to a shared file sends its chunks at once (`client/src/write/shared.rs`), and the kill cancels each send that has not finished. [The earlier fix](killed-writer-left-part-of-a-write.md) covers only a kill before the write begins.

**Fix.** None has been built. Once any chunk has been sent, finish the whole write without the interrupt.

**Test.** None, because it has been seen once, and the order has not been forced. A shared file with one slow chain may do that.
