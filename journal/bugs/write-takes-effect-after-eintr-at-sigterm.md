# A write gave `EINTR` at SIGTERM, and took effect

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A mount was stopped while a write to a shared file waited for its chain. The write gave `EINTR`, which says that nothing changed, and its bytes were in the file.

**Found by.** The outside check of the promises.

**Cause.** Every interrupted wait gave `EINTR`, however far the call had come.

**Fix.** A write, an append, a punch or a truncate that is interrupted after some of it was sent or buffered gives `EIO`. It gives `EINTR` only if nothing was sent, or if meta has confirmed its withdrawal.
On a mount, an interrupted sync or write-back gives `EIO` too, because the stores of an `msync` are kept.

**Test.** `test_a_write_that_gives_eintr_at_sigterm_has_not_happened` in `testing/regressions/test_write_guarantees.py`, and
`test_an_msync_that_sigterm_cuts_short_does_not_give_eintr` in `testing/regressions/test_mapped_stores.py`.
