# Python: `put` never returned if its source became shorter

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** `fs.put` spun for ever once its local file had been truncated.

**Found by.** An outside tester of the clients.

**Cause.** fsspec's `put_file` reads until it reaches the size that the file had at the start, and ignores empty reads.

**Fix.** The package has its own loop, which also stops at the end of the file, as `cp` does.

**Cost.** None.

**Test.** `test_put_ends_with_a_source_that_has_become_shorter` in `python/tests/test_fsspec.py`.
