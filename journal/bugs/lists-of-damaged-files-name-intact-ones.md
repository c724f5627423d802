# The lists of damaged files can name intact ones

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A damaged file had a newline in its path. `catena restore volume` printed the rest as a line of its own, which was an intact file's path. `status --lost-files` did too. A name that was not UTF-8 came out as a path that did not exist.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** `catena/src/backup/restore.rs` and `catena/src/status/mod.rs` print names unescaped, after a lossy conversion.

**Fix.** Every list spells paths with `VolumeId::list_path`, which escapes a control character, a backslash or an invalid byte.

**Cost.** A script that reads the lists must undo those escapes, in JSON too.

**Test.** `test_a_newline_in_a_damaged_files_name_does_not_list_another_file` in `testing/regressions/test_recovery_commands.py`.
The fix at first made `catena accept --path` refuse real names, which `test_accept_takes_a_path_as_it_is_listed_or_as_it_is` there shows.
