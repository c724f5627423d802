# A file that its dead owner had never written failed every host's `fsync`

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A hidden caller used `RWF_APPEND` on a shared log, and its host was silent for 16 s. Every host's `fsync` then gave `EIO` once, although no record was missing.
The silent host's own `close` succeeded, so chaos failed with "a failed write-back was forgotten". A `rename` also gave `EIO` if a mount crashed between creating the file and closing it.

**Found by.** `catena-test chaos`.

**Cause.** A request for ownership, and a create, said what the owner would buffer, and meta believed that from the grant on. A hidden caller's append must own the file, so its request waits for every
other host's lease. If its host went silent meanwhile, meta granted the file to a client that never heard of it, and later recorded that client's writes as dropped.

**Fix.** A new owner asks before its first buffered write, as it does after a commit. Until then the leader counts it as having none. What the owner expects to buffer is still stored with the grant,
so the request needs no commit, and only a later leader assumes the worst. A recall waits for that request and its write, or two rivals might never write.

**Cost.** One more call to meta for the first write to a file, which therefore waits while meta is out of reach.

**Test.** `an_owner_that_never_got_its_grant_has_lost_nothing` in `crates/meta/src/volume/tests/syncs.rs`, and `an_owner_that_left_no_write_unsynced_leaves_no_error` in `crates/catena/tests/files/syncs.rs`.
For the crash, `test_a_file_that_was_created_and_not_written_reports_nothing_after_a_crash` in `testing/regressions/test_mount_recovery.py`.
