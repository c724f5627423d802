# At SIGTERM a write gives `EINTR`, and takes effect

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** The mount got SIGTERM while a write to a shared file was in flight. The write failed with `EINTR`, which promises that nothing
changed, but its bytes were in the file.

**Cause.** The mount interrupts the calls in flight when it stops, even those that it has already sent.

**Fix.** Not yet attempted. Let such a call finish, or answer `EIO`.

**Test.** `test_a_write_that_gives_eintr_at_sigterm_has_not_happened` in `testing/regressions/test_write_guarantees.py`.
