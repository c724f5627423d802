# With conda's Python, the read proxy takes minutes to start

**Status:** fixed. **Kind:** hang. **Area:** other.

**How it showed.** With conda-forge's Python 3.11, every `DataLoader` worker hung in its first read. After two minutes the proxy had closed 651 million descriptors, so it needed about six in all. Release 0.2.0 has the same fault.

**Found by.** The tests of `make test-pytorch`, run in a conda environment.

**Cause.** The program in `python/catena/_proxy.py` calls `os.closerange(3, 2**31 - 1)`. If Python was built without `close_range`, or the kernel lacks it, Python calls `close` for each number.

**Fix.** The proxy closes only the descriptors that `/proc/self/fd` lists.

**Cost.** None.

**Test.** `test_the_proxy_starts_promptly_without_close_range` in `testing/regressions/test_python_environments.py`.
