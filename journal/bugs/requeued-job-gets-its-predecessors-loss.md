# A requeued job's first sync reports lines that it has cut off

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A training job's host died. The requeued job cut its metrics back to their synced length and appended to them, and then died of `EIO`. A third attempt finished with the right weights.

**Found by.** An outside test of a training job's daily life.

**Cause.** By reading: meta does not know where a dead owner's lost writes lay, so a truncation to the length that the file already has does not end the loss.

**Fix.** None has been built. If only appends were lost, a truncation to the size at the loss, or below it, could end it.

**Test.** `test_a_log_that_has_been_cut_back_to_its_synced_length_can_be_synced` in `testing/regressions/test_needless_write_errors.py` is expected to fail.
