# Python: fsspec took an existing directory for a pattern, and moved a link over its own file

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** `fs.rm("/run[1]/*")` emptied `/run1`. `fs.cat` and `fs.copy` of an existing `a[1]` read `a1`. `fs.mv` of a link into the directory of its file replaced that file with a link to itself.

**Found by.** A tester who attacked the fixes to the Python package.

**Cause.** [An earlier fix](fsspec-removes-the-wrong-files.md) asked only whether the whole path existed, and only in `rm` and `mv`. `mv` renamed without looking where a link led.

**Fix.** In `mv`, `rm`, `cat`, `copy` and `get`, as much of the path as exists stands for itself. `glob` and `fsspec.open_files` still take all of it for a pattern, as they do for local files, so use `glob.escape` there. As for local files too, a pattern follows no link after a name with brackets: `cat("/run[1]/link/*")` finds nothing. `mv` raises `SameFileError` for a link and its own file.

**Cost.** One lookup for each level of a pattern, and two for the move of a link.

**Test.** `test_a_directory_that_exists_is_not_taken_for_a_pattern` and the three tests after it in `python/tests/test_fsspec.py`.
