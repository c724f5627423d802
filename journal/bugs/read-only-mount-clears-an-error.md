# A sync through a read-only mount cleared a file's error

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes. Root synced the file through a read-only mount, and a healthy host then published it with no error.

**Found by.** Tests of the operator's options, on a lab.

**Cause.** The right to clear the error went by the caller's permissions alone.

**Fix.** A read-only mount reports the error, and leaves it.

**Test.** `test_a_sync_through_a_read_only_mount_clears_no_error` in `testing/regressions/test_silent_hosts.py`.
