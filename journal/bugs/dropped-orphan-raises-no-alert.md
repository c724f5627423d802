# A corrupt staged write is dropped with no alert

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** If a write is staged but corrupt on some members, and the others have lost it, the chain [drops it](bad-copy-of-an-unfinished-write-spread.md).
Reads then give the old bytes, and the status says nothing.

**Found by.** Reading the documents, which admit it.

**Cause.** `chain/src/orphan.rs` cannot tell such a write from one that was never acknowledged, and tells the manager of neither.

**Fix.** A drive that drops such a write, with no proof that another holder has lost nothing, says so in `catena status` and names the chunk.

**Cost.** The warning also appears if the write was never acknowledged. It lasts until the server restarts, and the log keeps each chunk. The file is not put in doubt.

**Test.** `test_the_status_tells_of_a_bad_write_that_was_dropped_on_the_word_of_rebooted_drives` in `testing/regressions/test_damaged_orphans.py`.
