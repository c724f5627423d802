# A hidden caller's append gave `EINTR` at SIGTERM, and took effect

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Two hosts appended to a log, one with `RWF_APPEND` from a hidden caller. That host's mount was stopped. The last append gave `EINTR`, which says that nothing changed, and its record was in the file.
A job that repeats the append stores the record twice. It is a gap in [an earlier fix](write-takes-effect-after-eintr-at-sigterm.md).

**Found by.** The outside check of the promises, and the tester who traced its report.

**Cause.** After an [ambiguous write](../ambiguous-writes.md), the mount fetches the file's true size. If that fetch failed, its error replaced the outcome of the write.

**Fix.** If the fetch fails after the write has been stored, or after an earlier part has, the call gives `EIO`. A write's own error is kept.

**Cost.** None.

**Test.** `test_an_append_that_gives_eintr_at_sigterm_has_not_happened` in `testing/regressions/test_write_guarantees.py`. It depends on a race, so it does not fail every time without the fix.
