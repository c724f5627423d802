# An open, unlinked file was deleted if its host was silent across a failover

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A process had an unlinked file open. Its host was cut off for 18 s, and the meta leader failed meanwhile. No other host touched the
file, yet its chunks were deleted, and every read gave `EIO`.

**Found by.** An independent review of meta.

**Cause.** Holds are only in the leader's memory. A session that expired kept the unlinked files that the leader knew it to hold, and a new leader
knows of none until the session has joined.

**Fix.** A session that expires before it has made its claims is stored as one whose holds are unknown. While there is such a session, no file that
was unlinked before the leader's term is removed. The mark is the volume's root in the session's list of unlinked files, so it needs no new format,
and its size does not depend on the number of files.

**Cost.** After a failover that a host does not survive, the space of the files that were unlinked at that moment is freed up to an hour later.

**Test.** `an_unlinked_file_is_kept_for_a_host_that_is_silent_across_failovers` in `crates/meta/src/volume/tests/recovery.rs`.
