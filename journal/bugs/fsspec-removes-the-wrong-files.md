# Python: fsspec's `rm` could remove the wrong files

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** `fs.rm("/run/a[1]")` removed `/run/a1` and kept the file that it named, and the removal of a file named `*` emptied its directory. `mv` of a list did likewise.

A user who replaced a directory with a symbolic link, while root was removing the tree around it, had root remove the files that the link led to.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Every name with a wildcard character was taken for a pattern. A recursive removal looked at a directory once, and then removed its entries by their paths.

**Fix.** A name that exists is never a pattern. Each removal refuses a path that has a link at or below the top of the tree, in the same walk that finds the directory to change.

**Test.** `test_a_name_that_exists_is_not_taken_for_a_pattern` and the test after it in `python/tests/test_fsspec.py`.
