# A stalled asynchronous read gives `EINTR` because its process maps another file

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** An `io_submit` read into ordinary memory waited for the servers. Its process then called `msync` or `mmap` on another file, to which it had stored. The read gave `EINTR`.

**Found by.** An independent reading of the tests that had changed.

**Cause.** The mount cannot find an asynchronous read's buffer, which [may be in the mapping](read-into-a-mapping-loses-the-bytes.md). So it holds the write-back, and refuses the read after 5 s.

**Fix.** None yet. The read can be repeated.

**Test.** The asynchronous cases of `test_a_stalled_read_outlasts_the_drop_of_another_file` and `test_a_short_stalled_read_outlasts_an_msync_of_another_file` in `testing/regressions/test_mapped_stores.py` are expected to fail.
