# Python: `for line in file` missed the file's own writes and truncates

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A loop over a file's lines overwrote the next line and went back to it, or truncated the file. It still got the old lines. Python's own files give the new ones.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The iterator fetches 256 KiB at a time, and dropped that block only if the position had moved.

**Fix.** A write or a truncate through the same file drops the block too.

**Test.** `test_iteration_sees_what_the_same_file_has_changed` in `python/tests/test_files.py`.
