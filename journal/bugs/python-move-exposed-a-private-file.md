# Python: a move between volumes let other users open a private file's copy

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** The copy of a file with mode 0600 had mode 0644 for a moment. A user who opened it then could read all that was copied afterwards.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** fsspec's `mv` created the copy with the usual mode, and narrowed it in a second call.

**Fix.** The copy is created with mode 0600, and gets the original's mode once it is complete.

**Test.** `test_the_copy_of_a_private_file_is_never_open_to_others` in `python/tests/test_fsspec.py`.
