# A host that returned reported its old loss for a file that had since been rewritten

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host was cut off with unsynced writes to one file, and stores to another. A requeued job emptied, rewrote and synced both on a second host. When the first returned, renaming the mapped file gave `EIO` on every host, and renaming either did on the first.

**Found by.** An outside test of a training job's daily life.

**Cause.** The host learned of its loss after the other's truncate, and reported it with no date. Only its own truncate or sync cleared its own record.

**Fix.** A host dates its loss by the last serial that it had seen for the file, and stores by the last that it had seen while their pages were current.
Meta stores when a file with a loss was last emptied or wholly rewritten, ignores a report from before then, and sends that serial with every grant. A host asks meta before it reports its own loss through a newer descriptor or a path (`client/src/rewrites.rs`).
Descriptors that were open at the loss keep their error.

**Cost.** One request for each such call, on a file for which the host has an error to report.

**Test.** `test_a_host_that_lost_writes_can_rename_the_file_once_another_has_rewritten_it` and `test_a_host_that_lost_stores_does_not_mark_the_file_that_another_has_rewritten` in `testing/regressions/test_needless_write_errors.py`.
