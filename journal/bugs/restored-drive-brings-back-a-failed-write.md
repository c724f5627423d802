# A restored drive brings back a write that had failed

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A write failed, and readers saw the old bytes. After all the chain's servers had been down, and one drive was restored from a
snapshot that was taken during the write, the failed write was there.

**Cause.** The comparison of a chain's copies keeps the newest version of each chunk, and the other drives have no record that they refused it.

**Fix.** Not yet attempted. Record refused versions, and let the comparison honour that.

**Test.** `test_a_restored_drive_does_not_bring_back_a_write_that_failed` in `testing/regressions/test_chain_recovery.py`.
