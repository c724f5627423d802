# One dead host stops a snapshot schedule for an hour

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A host died with a file open for writing. The tree's schedule took no snapshot, although other hosts were alive.

**Found by.** Reading the cost of [an earlier fix](schedule-took-a-cut-off-hosts-synced-files.md), and then a test on a lab.

**Cause.** A scheduled snapshot failed while an expired session had a write lease in the tree, so as not to cost a cut-off host its writes.
A session is kept for an hour.

**Fix.** From format level 7, the snapshot [leaves those files out](../incomplete-snapshots.md), and records their names. The schedule keeps the last snapshot that has each of them.

**Cost.** A file that a dead host was writing is in no new scheduled snapshot for up to an hour, unless some call uses it, or an operator runs `catena forget --host`. The status warns meanwhile.

**Test.** `test_a_schedule_goes_on_after_one_writers_host_has_died` in `testing/regressions/test_unrelated_waits.py`, and
`test_a_schedule_records_a_silent_hosts_files_and_keeps_their_last_snapshot` in `testing/regressions/test_incomplete_snapshots.py`.
