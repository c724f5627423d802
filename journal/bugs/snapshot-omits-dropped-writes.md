# A snapshot omitted dropped writes without saying so

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A host died with unsynced writes to a file. `catena snapshot create` succeeded, and the snapshot had the file without those writes. A rename of the same directory would have given `EIO`.

**Found by.** A review of the documented exceptions.

**Cause.** The snapshot waited until no file in its tree was being written, but did not look at how those writes had ended.

**Fix.** Meta [records the incomplete files](../incomplete-snapshots.md) with the snapshot. `catena snapshot create` and `restore` name them and exit with status 6, `catena snapshot list` names them, and the Python package raises `EIO`.
The status warns while a schedule's newest snapshot has any. The snapshot is taken all the same, and the files keep their own errors.

**Test.** `test_the_command_names_the_files_whose_dropped_writes_a_snapshot_lacks` in `testing/regressions/test_incomplete_snapshots.py`.
