# A truncated file is needlessly in doubt

**Status:** partly fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A file was shortened, and not written again. After a later `catena trust --accept-data-loss` it gave `EIO`, although it was intact.
So did the last chunk of such a file when it was backed up, appended to and restored. `catena accept` gives the right bytes in both cases.

**Found by.** Random changes around a lost copy, and the test of random restores.

**Cause.** Meta trims the last chunk only before the file's next write. Until then the file keeps a write epoch, which counts as a write in progress however old it is.
The trim then records its own epoch in the chunk, so a restore takes it for a cut since the backup.

**Fix.** A write epoch that nobody was granted, and that only marks a dirty tail, no longer counts as a write in progress (`only_awaits_a_trim` in `meta/src/tree/write_history.rs`). That costs nothing.

**Still open.** A restore still takes the trim for a cut since the backup. The trim could carry the epoch of its truncation, which meta does not store.
Trimming within seconds, as meta does for an overfull volume, is simpler, but recalls the file's readers and leaves a short window.
A simulation found one more case: a file is in doubt if meta is trimming it at the moment of the rollback.

**Test.** `test_a_file_that_was_truncated_before_the_loss_is_not_in_doubt` in `testing/regressions/test_older_copies.py`. `test_an_append_after_a_backup_costs_a_file_that_was_truncated_before_it_nothing` in `test_restores.py` is expected to fail.
A fix should also remove `untrimmed` from `test_random_restores.py`.
