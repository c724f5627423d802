# A snapshot from before a loss is in doubt

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A file was written between ten snapshots while one server was away, and its chain then resumed from that server.
The file gave `EIO` in an earlier snapshot too, which is the one that the guide says to restore from.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** By reading: a file's write history keeps eight milestones (`meta/src/tree/write_history.rs`).

**Fix.** None has been built. Keep one for each snapshot that exists.

**Test.** `test_a_snapshot_from_before_the_loss_can_be_read_however_many_have_followed` in `testing/regressions/test_needless_doubts.py` is expected to fail.
