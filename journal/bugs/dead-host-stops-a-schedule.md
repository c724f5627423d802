# One dead host stops a snapshot schedule for an hour

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A host died with a file open for writing. The tree's schedule took no snapshot, although other hosts were alive.

**Found by.** Reading the cost of [an earlier fix](schedule-took-a-cut-off-hosts-synced-files.md), and then a test on a lab.

**Cause.** A scheduled snapshot fails while an expired session has a write lease in the tree, so as not to cost a cut-off host its writes.
A session is kept for an hour.

**Fix.** None has been built. Freeze the file's committed version without taking the lease, and have its writer copy the chunks when it returns.

**Test.** `test_a_schedule_goes_on_after_one_writers_host_has_died` in `testing/regressions/test_unrelated_waits.py` is expected to fail.
