# Python: a listing left entries out if its directory was renamed meanwhile

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Another host renamed a directory of 300 files during `Client.scan`, which returned 105 of them and no error. fsspec's `ls(detail=True)`, `find` and `glob` use that call.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** It asked for each entry's attributes by its whole path, and took `ENOENT` for the removal of that entry.

**Fix.** It looks each name up in the directory that it has listed.

**Test.** `test_a_scan_has_every_entry_although_its_directory_is_being_renamed` in `python/tests/test_paths.py`.
