# Punched bytes came back after a crash

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host wrote across the end of a file, punched a hole in the same chunk, and crashed. Other hosts read the punched bytes again.

**Found by.** Independent reviews of the clients and of meta.

**Cause.** The write had moved the chunk to a copy that was not committed, and the punch changed only that copy. A punch was followed by a commit only in files with frozen chunks.

**Fix.** Every punch inside the file ends with a commit.

**Cost.** One commit for each punch.

**Test.** `test_a_hole_that_was_punched_after_a_write_across_the_end_outlives_a_crash` in `testing/regressions/test_write_guarantees.py`.
