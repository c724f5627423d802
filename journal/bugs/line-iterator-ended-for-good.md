# An iterator over a file's lines ended for good

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** `map(json.loads, file)` gave no record that was appended after it had once reached the end. A signal handler's exception ended it in the middle of the file.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The iterator was a generator.

**Fix.** It is an object with `__next__`.

**Test.** `test_an_iterator_that_has_reached_the_end_gives_later_lines` in `python/tests/test_growing_files.py`.
