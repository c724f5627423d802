# Python: every forked worker failed under conda's Python

**Status:** fixed. **Kind:** crash. **Area:** the Python package.

**How it showed.** A `DataLoader`'s workers raised `AttributeError` for `os.memfd_create`.

**Found by.** An outside test of the Python package.

**Cause.** A forked child loads its own copy of the native library from a file in memory. conda's Python is built for an old C library, and lacks that call.

**Fix.** The package calls the C library itself. The first fix fell back on a temporary file, and an outside test showed that this fails if `$TMPDIR` is mounted `noexec`.

**Test.** `test_a_forked_worker_reads_under_a_python_that_lacks_memfd_create`.
