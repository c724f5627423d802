# Punched bytes come back

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host wrote across the end of a file, punched a hole in the same chunk, and its mount crashed. Other hosts then read the punched
bytes again.

**Cause.** The write moved the chunk to an uncommitted copy, and the punch changed only that copy.

**Fix.** Not yet attempted. Sync after every punch.

**Test.** `test_a_hole_that_was_punched_after_a_write_across_the_end_outlives_a_crash` in `testing/regressions/test_write_guarantees.py`.
