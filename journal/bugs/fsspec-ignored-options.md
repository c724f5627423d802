# `pipe` and `cat` ignored their options

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** `pipe(autocommit=False)` replaced the file at once, and `compression` had no effect on `pipe` or `cat`. `cat(recursive=True)` raised `IsADirectoryError`, and 32-bit offsets from numpy overflowed in a large file.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The methods accepted any option, and passed none on.

**Fix.** They pass the options to `open`. An unknown `mode` raises `ValueError`.

**Test.** `test_pipe_and_cat_obey_or_refuse_their_options`, `test_narrow_integers_serve_as_offsets_in_a_large_file` in `python/tests/test_fsspec_arguments.py`.
