# A file that was accepted after a restore went back to its old bytes

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** While a server was down, a file was overwritten, its volume was restored, and the operator accepted the new bytes. The chain then resumed from that server's older copy. Every host read the old bytes, and no file was in doubt.

**Found by.** An outside test of the recovery commands.

**Cause.** The restored tree dated the file's last write to before the backup, so the rollback did not seem to concern it.

**Fix.** The restore dates each file that it finds overwritten to its own era (`record_overwritten` in `meta/src/restore/damage.rs`).

**Cost.** A rollback to before the restore puts that file's other chunks on the chain in doubt too.

**Test.** `test_a_file_that_was_accepted_after_a_restore_does_not_go_back_to_its_old_bytes` in `testing/regressions/test_restores_on_older_copies.py`.
