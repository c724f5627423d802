# A restored drive brought back a write that had failed

**Status:** partly fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A write failed, and readers saw the old bytes. After all the chain's servers had been down, and one drive was restored from a
snapshot that was taken during the write, the failed write was there.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The comparison of a chain's copies keeps the newest version of each chunk, and the other drives have no record that they refused it.

**Fix.** Before a client reports that a write found no space, it gives the chunk a newer version with its old bytes, which needs no
space for data. The comparison then prefers that version. No other refusal follows the staging of a write.

That second write can fail too. The client then still reports `ENOSPC`, and a restored drive can bring the first write back. This was shown
with an index that has no room, because its file system was too full to preallocate for it. By reading, it is the same if the chain has too few copies
or the client loses its lease at that moment. Any later write to the chain shows the restored drive to be an old copy, as the manager does unless it was restored too.

An attempt let a full index take the second write, as it takes a deletion. The test then passed. But after 1,500 refused writes and a power cut,
none of the three drives could be opened, because their indexes could not grow. That is worse, so it was undone. Reporting `EIO` instead would not keep the write away.

**Cost.** One more small write for each that fails with `ENOSPC`.

**Test.** `test_a_restored_drive_does_not_bring_back_a_write_that_failed` in `testing/regressions/test_chain_recovery.py`. With a full index it is expected to fail.
