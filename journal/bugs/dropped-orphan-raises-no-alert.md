# A corrupt staged write is dropped with no alert

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** If a write is staged but corrupt on some members, and the others have lost it, the chain [drops it](bad-copy-of-an-unfinished-write-spread.md).
Reads then give the old bytes, and the status says nothing.

**Found by.** Reading the documents, which admit it.

**Cause.** `chain/src/orphan.rs` cannot tell such a write from one that was never acknowledged, and tells the manager of neither.

**Fix.** None has been built. Raise a condition whenever an orphan is dropped without proof that another holder has lost nothing.

**Test.** None yet, because it would have to name a condition that does not exist. `testing/regressions/test_damaged_orphans.py` has the steps.
