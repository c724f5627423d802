# A host that had only loaded from a dead host's array vouched for its zeros

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced stores. Another loaded one byte through `numpy.memmap` in its default mode. Every `fsync` on that host then succeeded on a file of zeros, and `sync FILE` did not clear the loss.

**Found by.** An outside test of the clients.

**Cause.** The sync of [a host that is writing the file](directory-rename-ignores-losses.md) does not ask the mappers. A host counted as writing once it had read a blank page, or owned the file in order to map it.

**Fix.** It counts only once it has written, or has had a page written back (`client/src/file.rs`).

**Cost.** One round trip for the sync of an owner that has changed nothing.

**Test.** `test_the_sync_of_a_host_that_has_only_loaded_reports_a_dead_hosts_stores` in `testing/regressions/test_unsaved_stores.py`.
