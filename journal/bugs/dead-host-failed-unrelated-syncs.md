# A dead host failed the syncs of a log's other writers, and of files that had lost nothing

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** One of a log's writers died, and `fsync` gave `EIO` to the others, whose own records were safe. So did the `fsync` of a file on which the dead host had only a punch,
a synchronous write or stores to a mapping under way. This came with [the reports of other hosts' lost writes](sync-ignores-other-hosts-writes.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta knew only whether an owner might have buffered something, and told every descriptor of every loss.

**Fix.** An owner tells meta what it may leave unsynced: nothing, or any write. Punches, synchronous writes and stores to a mapping leave nothing, and a large append says whether its caller waits for it.
At first a descriptor that appends also ignored lost appends. That [hid losses](new-appenders-sync-hid-lost-appends.md), so a log's writers now [buffer nothing beside one another](appenders-sync-hid-lost-appends.md) instead.

**Cost.** New fields in protocol 8 and at format level 4, and a recovery record for each descriptor that appends.

**Test.** `a_host_that_dies_beside_an_appender_has_lost_no_write` and `an_owner_that_left_no_write_unsynced_leaves_no_error` in `crates/catena/tests/files/syncs.rs`,
and `a_large_append_that_had_not_returned_is_no_dropped_write` in `crates/meta/src/volume/tests/syncs.rs`.
