# A restored drive brought back a write that had failed

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A write failed, and readers saw the old bytes. After all the chain's servers had been down, and one drive was restored from a
snapshot that was taken during the write, the failed write was there.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The comparison of a chain's copies keeps the newest version of each chunk, and the other drives have no record that they refused it.

**Fix.** Before a client reports that a write found no space, it gives the chunk a newer version with its old bytes, which needs no
space for data. The comparison then prefers that version. No other refusal follows the staging of a write.

That second write could fail too, where an index had no room, and the client still reported `ENOSPC`. Now it [needs only the preallocated log](../full-index.md).
If it fails all the same, the client reports `EIO`, as for any write that may yet take effect, and nobody reads the file before meta has fenced it.
Any later write to the chain, such as that fence, shows the restored drive to be an old copy.

An earlier attempt only let a full index take the second write. The test then passed. But after 1,500 refused writes and a power cut,
none of the three drives could be opened, because their indexes could not grow. A drive now opens without room in its index.

**Cost.** One more small write for each that fails with `ENOSPC`.

**Test.** `test_a_restored_drive_does_not_bring_back_a_write_that_failed` in `testing/regressions/test_chain_recovery.py`.
