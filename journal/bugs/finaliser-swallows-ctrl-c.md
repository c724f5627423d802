# Python: Ctrl-C is lost while a finaliser closes a file

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** A job dropped its last reference to a file that it had written and not closed. It got Ctrl-C while the file's finaliser waited for meta, and went on as if it had not.

**Found by.** Widening the table that compares the package with a local disk.

**Cause.** The finaliser calls `close`, which raises `KeyboardInterrupt`, and Python discards any exception of a finaliser. A file on a mount is closed by native code, so the exception comes afterwards.

**Fix.** None yet. Close files, or use `with`. The package could send the signal again after its own finaliser, but a text file's finaliser is Python's, and the package cannot tell its `close` from the program's.

**Test.** `test_ctrl_c_ends_a_job_that_waits_in_a_files_finaliser` in `testing/regressions/test_python_exits.py` is expected to fail.
