# A restored drive brought back a write that had failed

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A write failed, and readers saw the old bytes. After all the chain's servers had been down, and one drive was restored from a
snapshot that was taken during the write, the failed write was there.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The comparison of a chain's copies keeps the newest version of each chunk, and the other drives have no record that they refused it.

**Fix.** Before a client reports that a write found no space, it gives the chunk a newer version with its old bytes, which needs no
space for data. The comparison then prefers that version. No other refusal follows the staging of a write.

**Cost.** One more small write for each that fails with `ENOSPC`. If even that is refused, because an index has no room either, the client
still reports `ENOSPC`, and the write is in doubt.

**Test.** `test_a_restored_drive_does_not_bring_back_a_write_that_failed` in `testing/regressions/test_chain_recovery.py`.
