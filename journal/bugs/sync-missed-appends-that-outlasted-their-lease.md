# A sync missed the loss of appends that had outlasted their writer's lease

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host appended to a shared log, and gave its lease back before meta had written the record. The host and the meta leader died together. The record was lost, and `fsync` and `rename` on other hosts succeeded.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A new leader knows a file's writers only by their leases. With no lease, nothing in the store said that a missing host had records.

**Fix.** When a client without a lease has records in a file's backlog, meta stores the client and the serial of its last record, until the file has been written past it. A new leader that must go on without that client records dropped writes.

**Cost.** A new record at format level 4. An append whose lease ended while its call waited takes one more commit.

**Test.** `appends_that_outlast_their_writers_lease_count_as_dropped_until_they_are_written` and `a_mount_that_crashes_with_the_leader_may_have_lost_appends_that_outlasted_its_lease` in `crates/meta/src/volume/tests/syncs.rs`.
