# A short save in a snapshot from before finalising replaces a good file

**Status:** fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** At format level 7, a snapshot was taken of a file whose host had died with unsynced writes. The file was saved again, and the upgrade was finalised.
`catena snapshot restore --replace` then put the short file in the good one's place, where it could be synced and linked. The command named it and exited with 6, as it does when it leaves such a file out.

**Found by.** An outside test of the recovery commands.

**Cause.** A restore left out only a snapshot's short members, which are recorded from level 8 on (`record_short_members` in `meta/src/volume/snapshots/omissions.rs`). An older snapshot has only its omissions, which `restore_file` did not consult.

**Fix.** A snapshot without a list of short members counts each of its incomplete files as short (`is_short_member`). From level 8, every incomplete snapshot has such a list, even an empty one.

**Cost.** From an older snapshot, `restore` also leaves out a log that has lost only its tail, and a file whose doubt has ended. `cp` gets them. An older snapshot names only its first 256 incomplete files, so any others are restored as before, with exit status 6.

**Test.** `test_a_short_save_in_a_snapshot_from_before_finalising_replaces_no_good_file` in `testing/regressions/test_gaps_in_backups.py`.
