# `rm`, `mv`, `copy` and `get` changed files that were not named

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** `rm("DIR/*/", recursive=True)` removed the files in `DIR` too, and `mv` moved them. With `maxdepth`, a pattern's removal went one level too deep. `rm("", recursive=True)` emptied the file system.
With a `pathlib.Path` as either argument, a directory named `run[1]` was copied over its target's files, and not into the target.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** `rm` had its own count of levels, the slash was stripped before matching, and the care for names with brackets applied only to strings.

**Fix.** One function, `_match`, says what the arguments name and how deep. Paths become strings first. `rm` refuses the root, `.` and `..` before it removes anything.

**Test.** `test_a_pattern_that_ends_with_a_slash_names_only_directories`, `test_a_match_counts_as_one_level_of_a_removals_depth`, `test_a_directory_that_cannot_be_removed_by_that_name_is_not_emptied`, `test_a_name_with_brackets_is_copied_into_a_directory_whatever_the_types_of_the_paths` in `python/tests/test_fsspec_arguments.py`.
