# Ctrl-C dropped written text, and `close` succeeded

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A text file's `flush` waited for meta, and got Ctrl-C. The file was closed with no error, and lacked 50 lines. A transaction likewise committed a file whose write had been refused, if the program had caught that error.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** CPython's text files and codecs forget their pending bytes before they call `write`. A mount does not end a write for a signal that has a handler, but the package does.

**Fix.** A write that an exception ends makes `fsync` and `close` fail with `EIO` if a text file or a codec wraps the file. Anyone can add a wrapper, so the garbage collector is asked for them, and only after such a failure.
In a transaction any failed write does so, and no file is renamed until all have been synced.
Keeping the bytes for the next call was rejected: a program or a buffer that repeats the write would store them twice.

**Test.** `test_close_fails_if_ctrl_c_has_made_a_wrapper_drop_bytes` in `python/tests/test_signals.py`. `test_a_transaction_commits_nothing_if_a_write_to_one_of_its_files_has_failed` in `python/tests/test_fsspec_arguments.py`.
