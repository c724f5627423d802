# A dead host failed the syncs of a log's other writers, and of files that had lost nothing

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** One of a log's writers died, and `fsync` gave `EIO` to the others, whose own records were safe. So did the `fsync` of a file on which the dead host had only a punch,
a synchronous write or stores to a mapping under way. This came with [the reports of other hosts' lost writes](sync-ignores-other-hosts-writes.md), and was never released.

**Cause.** Meta knew only whether an owner might have buffered something, and told every descriptor of every loss.

**Fix.** An owner tells meta what it may leave unsynced: nothing, appends, or any write. Punches, synchronous writes and stores to a mapping leave nothing, and a large append says whether its caller waits for it.
Meta remembers when a file last lost more than appends. A descriptor that appends reports only such a loss, and leaves the others for `rename`, `link` and the other descriptors.
That [now holds only for appends that were lost before it was opened](appenders-sync-hid-lost-appends.md).

**Cost.** A log that has lost appends cannot be renamed or linked until `sync FILE` has reported that, and until then each appender's `fsync` asks meta. An owner that goes from appends to other writes
waits for one commit at meta. New fields in protocol 8 and at format level 4, and a recovery record for each descriptor that appends.

**Test.** `an_appenders_sync_neither_reports_nor_clears_a_dead_hosts_appends` and `an_owner_that_left_no_write_unsynced_leaves_no_error` in `crates/catena/tests/files/syncs.rs`,
`a_large_append_that_had_not_returned_is_no_dropped_write` in `crates/meta/src/volume/tests/syncs.rs`, and `test_an_appender_is_not_told_of_appends_that_were_lost_before_its_open` in `testing/regressions/test_write_guarantees.py`.
