# A partitioned host's write landed over the next lock holder's

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Three hosts updated records of one file under `fcntl` locks. One was partitioned during a `pwrite`. Another took the record's lock, wrote and synced.
When the partition ended, the first host's write succeeded and replaced that record.

**Found by.** An independent review of the clients.

**Cause.** Meta took an expired session's locks but left its shared write lease, so nothing fenced the file while other hosts kept it shared.

**Fix.** A session that loses a lock loses its write lease on that file too, which marks the file for a fence. A lock on such a file is granted only once every lease on it has been given back.
No new lease is granted before the fence is in place, so the lock itself need not wait for the chains. With or without locks, an expired session also loses a shared write lease as soon as another host
holds or asks for one.

**Cost.** When a host that writes a shared file expires, the file's other users wait for one fence. If that host returns, it has lost its unsynced writes to the file, even those to a slice that nobody else touched.
A lock can wait for one recall, and a call that does not wait for locks gives `EAGAIN` if that takes over 11.5 s.

**Test.** `no_change_of_a_partitioned_lock_holder_lands_under_the_next_holder` in `crates/catena/tests/files/late_changes.rs`;
`a_lost_holders_lock_passes_on_only_once_nobody_can_write_before_the_fence` and `an_expired_writer_is_fenced_at_once_if_others_write_without_asking` in `crates/meta/src/volume/tests/late_changes.rs`.
