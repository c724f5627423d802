# A host that returns reports its old loss for a file that has since been rewritten

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host was cut off with unsynced writes to one file, and stores to another. A requeued job emptied, rewrote and synced both on a second host. When the first returned, renaming the mapped file gave `EIO` on every host, and renaming either did on the first.

**Found by.** An outside test of a training job's daily life.

**Cause.** By reading: the host learns of its loss after the other's truncate, and reports it with no date (`client/src/write/stores.rs`). Only its own truncate or sync clears its own record.

**Fix.** None has been built. Date a loss by its lease's epoch. Have meta ignore one from before the last truncate to zero, and have a host ask meta before it reports its own.

**Test.** `test_a_host_that_lost_writes_can_rename_the_file_once_another_has_rewritten_it` and `test_a_host_that_lost_stores_does_not_mark_the_file_that_another_has_rewritten` in `testing/regressions/test_needless_write_errors.py` are expected to fail.
