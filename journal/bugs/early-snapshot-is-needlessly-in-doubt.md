# A snapshot from before a loss is in doubt

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A file was written between ten snapshots while one server was away, and its chain then resumed from that server.
The file gave `EIO` in an earlier snapshot too, which is the one that the guide says to restore from.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** A file's write history keeps eight milestones (`meta/src/tree/write_history.rs`).

**Fix.** The milestone that dates a snapshot's newest chunks is kept for as long as that version of the file, and does not count towards the eight.

**Cost.** 24 bytes of meta's memory for each preserved version of a file. The list is written to the log again at the file's first write after each snapshot.

**Test.** `test_a_snapshot_from_before_the_loss_can_be_read_however_many_have_followed` in `testing/regressions/test_needless_doubts.py`.
