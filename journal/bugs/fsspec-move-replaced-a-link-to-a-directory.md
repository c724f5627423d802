# Python: fsspec's `mv` replaced a link to a directory

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** `/link` led to a directory. `fs.mv(file, "/link")` replaced the link with the file, so a loop of such moves succeeded and kept only the last file.

**Found by.** An outside tester of the clients.

**Cause.** `mv` did not follow a link when it asked whether its target was a directory.

**Fix.** It follows the link, as `mv(1)` does. A link that does not lead to a file still replaces another link, so that a program can switch a name like `latest`.

**Cost.** Up to three more `stat` calls for a move.

**Test.** `test_a_move_to_a_link_to_a_directory_goes_into_that_directory` in `python/tests/test_fsspec.py`.
