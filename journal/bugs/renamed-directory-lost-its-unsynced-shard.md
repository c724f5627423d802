# A renamed directory lost its unsynced shard

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A job wrote a shard, renamed its directory and died. The published shard had no bytes, and its reader got no error. If the writer had died first, a repeat of the failed rename published it.

**Found by.** A review of the documented rules, and then an outside test of the Python package.

**Cause.** The rename synced only the inode that it moved, and reported each loss below it once.

**Fix.** Meta syncs each file below the directory that is being written, by any host, and fails the rename for as long as one lacks bytes (`meta/src/volume/losses_below.rs`).
It recalls the caller's own files too, since a host does not know which of its files lie below. It lists the files once for each call, so busy writers cannot starve the rename.
A log that has lost only appends, or whose writer is silent, is still reported once, with no lease taken. A restarted job can thus set its old directory aside.

**Cost.** The rename waits for the writers below to commit, and for the 10 s lease of one that is dead. Meta walks the renamed tree if the caller has a write lease anywhere in the volume, as it already did if another host had unsynced writes. A directory with a lost file cannot be renamed until that file is deleted, rewritten or accepted.

**Test.** `test_a_directorys_rename_makes_the_files_below_it_durable`, `test_a_logs_lost_tail_fails_one_rename_of_its_directory_and_no_read_or_close` and `test_each_call_that_vouches_for_a_file_fails_after_each_kind_of_loss` in `testing/regressions/test_short_saves.py`.
