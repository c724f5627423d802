# Python: fsspec's block cache could not open a file

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Opening `blockcache::catena://PATH` raised `AttributeError`.

**Found by.** An independent review with real programs.

**Cause.** That cache expects fsspec's `AbstractBufferedFile`, whose attributes it reads and replaces. The package's `File` is not one.

**Fix.** An `open` with that cache's arguments gets a wrapper of that class (`python/catena/_cacheable.py`).

**Cost.** None for other callers.

**Test.** `test_a_block_cache_reads_a_file_and_keeps_its_blocks` in `python/tests/test_fsspec_arguments.py`.
