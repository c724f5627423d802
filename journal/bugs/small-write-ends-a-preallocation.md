# One small write ends a chunk's preallocation

**Status:** partly fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** 512 MiB were preallocated, and 4 KiB were written in each chunk. Another file filled the cluster. Writing the rest of the range gave `ENOSPC` at 31 MiB.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** A bound chunk counts as wholly written (`meta/src/volume/preallocations.rs`), while the drives count only its bytes.

**Fix.** The first write to a preallocated hole [is padded with zeros](../padded-chunks.md) to the whole chunk, or to the file's size. So the drives hold what meta counts, and later writes are overwrites.

**Cost.** Up to 4 MiB is written for the first write to each preallocated chunk. A program that fills a preallocated file in synced pieces writes it twice.

**Still open.** These chunks are not padded, and keep room only for the bytes that they hold:

- One that meta creates for a small or synchronous write to a shared file. Zeros from meta could arrive after a client's bytes.
  Giving such a write a range lease was tried, and kept the room. But the write was then buffered, so it was lost with its host, and other hosts' syncs gave `EIO`.
- One that existed before the `fallocate`, or that a host creates which was already sharing the file then.
- The part beyond the file's size, with `FALLOC_FL_KEEP_SIZE`, once a later write has skipped it.

Meta also forgets, in a failover, that a file whose chunks are all padded was preallocated. Its overwrites are then refused if other files have used up [the margin](preallocated-mapping-gets-enospc.md).

**Test.** `test_a_preallocated_chunk_keeps_its_room_after_a_small_write` and `test_small_writes_of_two_hosts_keep_a_preallocation` in `testing/regressions/test_room.py`. The second is expected to fail.
