# `accept` and `fsck` overlooked the lost end of a file that had a write epoch

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A job had a checkpoint open when its synced end was lost and accepted. Or an accepted file was shortened a little, and `catena fsck` then cleared its record. Reading it gave `EIO`, but its `fsync` and its rename succeeded, and the status was healthy.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** The check looked for short chunks only in files with no write epoch. An open file has one, and so does a file that awaits a trim.

**Fix.** A dense file's chunks hold every byte below its published size at all times. So the check judges every dense file, unless a chunk may have been cut and filled again between its two readings of the log, and only a file that it has judged loses its record (`meta/src/check/doubts.rs`).
Meta also inspects a file's missing chunks again after each write epoch and truncation, so the status clears without `fsck`. It compares a chunk's length with the size of the file in question, so a snapshot's loss does not fail a file that ends before it.

**Test.** `test_accepting_a_file_that_a_job_has_open_records_its_lost_end`, `test_a_loss_lasts_until_a_truncation_has_cut_all_of_it_off` and `test_a_file_that_ends_before_its_snapshots_loss_can_be_synced` in `testing/regressions/test_lasting_losses.py`.
