# Python: an append left a zip archive unreadable

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** `fs.open` in mode `"a"` with `compression="zip"` wrote an archive that could not be read.

**Found by.** A tester who attacked the fixes to the Python package.

**Cause.** fsspec's zip codec always writes a new archive.

**Fix.** `fs.open` refuses to append to a zip archive. `fsspec.open` applies the codec itself, where the package cannot see it, so its append still spoils the archive. It does the same to a local file.

**Cost.** None.

**Test.** `test_a_zip_archive_is_not_appended_to` in `python/tests/test_fsspec.py`.
