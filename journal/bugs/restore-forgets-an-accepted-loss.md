# A restore forgot that an accepted file lacked its end

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A file had lost an append and had been accepted. The volume was backed up and restored. Reading it gave `EIO`, but its `fsync` and its rename succeeded, and the status was healthy.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** A restore replaces the records of lost chunks with what its survey finds, and the survey looked only for chunks that were absent or had changed since the backup.

**Fix.** The survey finds short chunks as `fsck` does (`meta/src/restore/survey.rs`), and lists their files.

**Cost.** A restore keeps each dense file's size in memory a second time.

**Test.** `test_a_restore_keeps_the_record_of_an_accepted_loss` in `testing/regressions/test_lasting_losses.py`.
