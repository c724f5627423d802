# A read into shared memory that is full never returns

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** `pread_into` a mapping on a full tmpfs had not returned after 30 s, on a healthy cluster.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The socket's read gives `EFAULT`. `crates/chunk-client/src/read/fetch.rs` takes that for the server's failure, and tries again.

**Fix.** The read fails with `EFAULT`.

**Cost.** None.

**Test.** `test_a_read_into_memory_that_cannot_be_filled_ends` in `testing/regressions/test_python_package.py`.
