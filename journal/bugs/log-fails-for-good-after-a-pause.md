# A job's log fails for good after its host has paused

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A mount was frozen for 13 s while another host ran `ls -l`. The job lost its last lines, and every later write to its standard output gave `EIO`.
A job cannot open that again. After a host's death, RocksDB likewise never restarted: it renames its old log, gets `EIO`, and nothing says that `sync FILE` is the cure.

**Found by.** Running real programs on a lab's mounts.

**Cause.** A log has the rules of a checkpoint, for which any lost write must stop both the writer and the rename.

**Fix.** None has been built. If only appends were lost, report the loss once and let the descriptor go on. Name the file and the cure in the mount's log.

**Test.** `test_a_log_can_be_appended_to_again_after_its_loss_has_been_reported` in `testing/regressions/test_unsaved_writes.py` is expected to fail.
