# Python: closing a compressed file hid dropped writes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** With full drives, `with fs.open(path, "wb", compression="gzip")` ended without an error, and the file was empty. Other codecs and text mode did the same.

**Found by.** An outside tester of the clients.

**Cause.** fsspec returns the codec's file, whose `close` does not close the file under it. A finaliser closed that, and ignored the error.

**Fix.** `open` returns a wrapper whose `close` closes both.

**Cost.** The result is no longer a `GzipFile` or the like.

**Test.** `test_closing_a_compressed_file_of_fsspec_reports_dropped_writes` in `testing/regressions/test_full_drives.py`.
