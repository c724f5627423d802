# After a crash, a snapshot's open file could not be opened again

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Four seconds after a mount's serving process had crashed, `open` of a file in a snapshot gave `EIO`. The log said that the file had been deleted.
Another descriptor had been open on that file since before the crash, and had not been used since.

**Found by.** A run of `catena-test chaos` that failed, in CI.

**Cause.** A successor inherits the hold on each open file, but not the fact that it is a view. The kernel caches a view's name and attributes, so `OPEN` was the first request, and the hold spared it a call to meta.
The mount then asked to follow the file's size. Meta found no such live file. `01a14f72` ignored that error, but an open that cannot follow its file now fails.

**Fix.** An inherited hold no longer stands in for meta's description of the inode, so the open learns that it has a view. Meta also answers a request to follow a view, which a successor makes for each inherited handle.

**Test.** `test_a_snapshots_file_that_was_open_during_a_crash_can_be_opened_again` in `testing/regressions/test_mount_recovery.py`.
