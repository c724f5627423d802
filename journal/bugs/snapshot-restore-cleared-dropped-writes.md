# Restoring a snapshot turned a short file into a good one

**Status:** fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** A host died while rewriting a checkpoint, and a snapshot listed that file as incomplete. `catena snapshot restore --replace` named it and exited with 6, but only after putting the short copy in place, even over a newer, whole save. The copy could be renamed, later snapshots counted as complete, and a schedule deleted the last whole version.

**Found by.** An outside test of the operator's tools.

**Cause.** The command syncs each copy, and leaves it out if that fails. Lost chunks fail any file that names them. Dropped writes are a record of the original's inode, which the copy did not get.

**Fix.** From format level 8, a snapshot stores which of its files lack dropped or refused writes, or an absent host's stores. A copy of one is created with dropped writes, so the command leaves it out. The list of omissions could not serve: it does not tell these from a log that has lost its tail, or from a doubt that has since ended, and those are worth restoring.

**Cost.** A new stored record for each such snapshot, of up to 16,384 inode numbers. Files beyond those are restored as before, with exit status 6. [Older snapshots](older-snapshot-restores-a-short-save.md) go by their omissions.
Chaos took exit status 6 for a restore that had made its file, and so failed on the missing copy. It now records that answer, and accepts it only if a host was lost or crashed before the snapshot, while it had the file open for writing. A `close` that has succeeded ends the excuse, unless the file was mapped. The check does not ask whether an open descriptor had unsynced writes, or whether the file has been emptied since.

**Test.** `test_a_restore_leaves_out_a_save_that_lacks_dropped_writes_but_not_a_log` in `testing/regressions/test_incomplete_snapshots.py`.
