# A log that lost its tail before level 8 counts as a short save

**Status:** open. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** Under 0.4.0 a host died with an unsynced line in a log. After the upgrade was finalised, every rename of the log's directory gave `EIO`, and so did reads of the log. No byte was lost, and `sync FILE` ends it.

**Found by.** An outside test of an upgrade.

**Cause.** Only from level 8 does meta store that a loss is just a log's tail. It takes any other loss for the worse kind.

**Fix.** None is made. The stored record of an older loss does not say whether the file was opened with `O_APPEND`, and a checkpoint that was written in order looks the same. Taking all such losses for logs would let `shutil.move` publish old short checkpoints.

**Test.** `test_a_log_that_lost_its_tail_before_finalising_fails_one_rename_of_its_directory` in `testing/regressions/test_finalising.py`.
