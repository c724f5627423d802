# Python: `cat_ranges` gave compressed bytes with older versions of fsspec

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** `cat_ranges([path], [2], [6], compression="gzip")` gave bytes of the compressed file on fsspec 2024.12.0 and 2025.10.0. On the first, `blockcache::` also failed with `AttributeError`.

**Found by.** Running the package against the oldest fsspec that it allows.

**Cause.** The package left such ranges to fsspec's own method, which dropped the option. And it recognised the block cache by an argument that older versions do not pass.

**Fix.** The package reads each such range itself, and recognises the block cache by the fact that it bypasses `open`. CI now runs the tests of fsspec's interface on the oldest allowed version too.

**Test.** `test_pipe_and_cat_obey_or_refuse_their_options` and `test_a_block_cache_reads_a_file_and_keeps_its_blocks` in `python/tests/test_fsspec_arguments.py`, under `scripts/test-oldest-fsspec`.
