# A restored chain table trusted a drive that was reopened while the table was lost

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** While the managers' store was lost, one drive failed, and its running server opened it again without its last writes.
After `catena restore table` the cluster was healthy, but 26 of 60 reads gave bytes from before a synced write. Nothing repaired the copy.

**Found by.** An outside tester of backup and restore.

**Cause.** The restore asked whether the server's process had had a grant. A reopened drive has had none, but was recorded as an intact member.
The restore also forgot that an heir's continuity token had changed, so that heir could take over as if it had provably lost nothing.

**Fix.** Each drive reports whether it has had a grant since it was opened. If not, it is recorded with the backup's token and commit sequence,
and the manager admits it as a restart. The previous release does not say, so its drive stays a member only if the backup records the same opening.
An heir counts as proven only if it has the backup's token, and the backup does not already show it as unproven. The first fix lacked that second condition.

**Cost.** A new field in the heartbeat. On a server of the previous release, a drive that was opened after the backup joins its chains again after a restore.

**Test.** `test_a_drive_that_was_reopened_without_its_last_writes_while_the_table_was_lost_serves_nothing_old` in `testing/regressions/test_restores.py`.
`a_drive_that_was_reopened_while_the_table_was_lost_proves_nothing` and `a_restore_does_not_forget_that_an_heir_has_rebooted` in `crates/manager/src/planner/tests/outages.rs`.
