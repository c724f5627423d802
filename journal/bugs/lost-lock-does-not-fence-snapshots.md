# A process that had lost its lock deleted the next holder's snapshot

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Two hosts ran one job under `flock`, which replaces the snapshot `latest`. One was cut off, and the other took the lock and a new snapshot. On its return, the first host's `catena snapshot delete` removed that snapshot, and with it a file's only copy.

**Found by.** An outside check of recorded calls under faults.

**Cause.** Two lists said which calls a lost lock stops, and snapshots were on neither. The mount did not tell the client who had made an `ioctl`, and the client's list of changes had a default.

**Fix.** Every `ioctl` is served on its caller's behalf. The client's list (`is_programs_change` in `client/src/session/operations.rs`) now has snapshots, schedules, restored files and grafts.
It is a `match` with no default, so a new operation does not compile until it has been classed.

**Cost.** None.

**Test.** `test_a_lost_locks_holder_changes_no_snapshot` in `testing/regressions/test_snapshots_under_lost_locks.py`.
