# Python: an exit or an append left a compressed file unreadable

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A program with a daemon thread exited without closing a compressed text file from `fs.open`. The file had only its header. Mode `"a"` with `compression="zip"` wrote an archive that could not be read.

**Found by.** A tester who attacked the fixes to the Python package.

**Cause.** The flush at exit did not look through the codec, and the thread kept the finalisers from running. fsspec's zip codec always writes a new archive.

**Fix.** The flush looks through the codec. If other threads remain, the package ends each compressed stream after the last exit handler. `fs.open` refuses to append to a zip archive. `fsspec.open` applies the codec itself, where the package cannot see it.

**Cost.** If daemon threads remain, a finaliser that writes to a compressed file gets `ValueError`.

**Test.** `test_a_zip_archive_is_not_appended_to` and the test after it in `python/tests/test_fsspec.py`.
