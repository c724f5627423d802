# A save whose refused bytes have been written again can still count as short

**Status:** open. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** A write gave `EDQUOT`, and the bytes were written later. The whole file's rename gave `EIO` all the same, which made it unreadable until `sync FILE`. That happened in three cases:

- The refused descriptor was closed only after another had saved the file again.
- The bytes were stored through a mapping.
- Their writer had held its shared lease since before the refusal.

**Found by.** An outside test of [the fix that keeps refused writes as ranges](refused-slice-was-published.md), with which this came.

**Cause.** Meta learns of a refusal at the `close`, clients learn of it from their next grant, and only `write` reports that it has covered such bytes.

**Fix.** None has been built. Tell meta at the refusal and withdraw that at the descriptor's next call, recall the file's other writers, and report write-backs too. We kept the other fix, because publishing zeros is worse.

**Test.** `test_a_save_that_was_made_again_before_the_refused_descriptor_closed_is_published` in `testing/regressions/test_short_saves.py` is expected to fail.
