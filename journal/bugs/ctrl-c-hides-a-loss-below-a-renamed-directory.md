# Python: Ctrl-C can hide the loss that a directory's rename reports

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A writer died with unsynced writes, and another process renamed the file's directory. Ctrl-C came within a millisecond of the call's start. The call raised only `KeyboardInterrupt`, and its repeat published the short file, 193 times in 200. The file kept its own error. On a mount, the `EIO` is the context of the `KeyboardInterrupt`.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** Meta [reports such a loss once](directory-rename-ignores-losses.md). After Ctrl-C, `detached` in `python/src/call.rs` drops any error of the call, and not only `EINTR`.

**Fix.** A session keeps a rename's `EIO` until the pending signals' handlers have run without raising. Until then each rename of that path gives the error again.

**Cost.** None.

**Test.** `test_ctrl_c_does_not_hide_a_loss_below_a_renamed_directory` in `testing/regressions/test_python_environments.py`.
