# fsspec moved a directory into its new name, if both names ended with a slash

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** `fs.mv("/step.tmp/", "/step/")` left the files in `/step/step.tmp`, where `/step` had not existed. `mv`, fsspec's local file system and Catena's own `copy` all put them in `/step`. The previous release has the same code.

**Found by.** An outside tester of the clients.

**Cause.** A slash after the target always meant "into this directory".

**Fix.** It does not mean that if the source is a directory whose name ends with a slash too. A move to a directory that exists still goes into it.
At first a link to a directory counted as one, and a tester who attacked the fix found that it could then replace a file.

**Cost.** None.

**Test.** `test_a_directory_is_renamed_if_both_names_end_with_a_slash` and `test_a_link_does_not_replace_a_file_whose_name_is_given_with_a_slash` in `python/tests/test_fsspec.py`.
