# A signal handler's exception swallowed the report of lost writes

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A rank's `fsync` waited for a dead writer, under an alarm whose handler raises `TimeoutError`. The second `fsync` and the rename succeeded, and published a file of zeros.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The sync cleared the loss. The handler then ran, and its exception took the place of `EIO`.

**Fix.** A sync first finds the loss without clearing it, and runs the pending handlers. Only if none raises does it clear the loss and fail. No Python call follows, so no handler can run before the program has the error.
A `close` that a handler's exception has ended can be repeated, whatever the type of that exception.

**Cost.** A sync that fails asks meta once more.

**Test.** `test_a_handlers_exception_during_fsync_leaves_a_loss_to_be_reported` in `python/tests/test_signals.py`.
