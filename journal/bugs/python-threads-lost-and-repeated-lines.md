# Python: threads that iterated over one file lost and repeated lines

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Four threads ran `for line in file` on one file. About a seventh of the lines were missed, more were repeated,
and some were split.

**Found by.** An independent review of the clients.

**Cause.** The iterator read and moved the file's position without the file's lock.

**Fix.** All iterators take their lines from one shared block, under the lock.

**Test.** `test_threads_that_iterate_over_one_file_get_each_line_once` in `python/tests/test_files.py`.
