# fsspec's `get` and `put` emptied a file whose local path was the file itself

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** `fs.get("/model", MOUNT + "/model")` succeeded, and left the file empty. `fs.put` emptied it too, and never returned.

**Found by.** An outside tester of the clients.

**Cause.** Only `copy` looked whether its source and its target were the same file. The others emptied the target first.

**Fix.** Both raise `shutil.SameFileError` if the two paths have the same inode number and the same `ctime`.

**Cost.** A local `stat` for each file, and one in Catena if the local file exists.

**Test.** `test_a_file_is_not_copied_onto_itself_through_a_mount` in `python/tests/test_fsspec.py`.
