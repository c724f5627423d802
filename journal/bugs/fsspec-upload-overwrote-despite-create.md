# Python: `put_file(mode="create")` could overwrite a file

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** If another host created the file just after the call had begun, the call succeeded and overwrote it.

**Found by.** The developer, by reading.

**Cause.** fsspec looks whether the name is free, and then opens it for overwriting.

**Fix.** The file is created exclusively.

**Cost.** None.

**Test.** `test_an_upload_that_must_create_its_file_overwrites_none` in `python/tests/test_fsspec.py`.
