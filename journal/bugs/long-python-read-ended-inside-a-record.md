# A read of over 16 MiB ended inside a record

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** Beside appends of 1,000,000 bytes, `read_into` returned 16,777,216, a size that the file never had.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The parts of a long range are read in parallel. The second found the end of the file, and the first filled up afterwards.

**Fix.** An empty part that follows a full one is read again.

**Test.** `test_a_long_read_ends_only_where_the_file_has` in `python/tests/test_growing_files.py`.
