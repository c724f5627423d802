# `copy_file_range`, `sendfile` and asynchronous reads report a false end of file

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host extended an open file and synced it. These calls, and `splice`, stopped at the old size until the next
`stat` or `open`.

**Cause.** The kernel compares the offset with the remembered size, and returns 0 without asking the mount.

**Fix.** The mount raises the remembered size before it answers a page read, and when a copy reaches that size. It also raises it once a
second, for each file that is open only for reading, or is mapped.

**Cost.** A host asks meta once a second about each such file that another host is writing.

**What remains.** Until about a second after the writer has published its size, a call that starts at or past the remembered size still returns 0, and a load there gives `SIGBUS`.
For a file that is open for writing and not mapped, that lasts until a `stat`. `fuse_direct_IO`, `generic_copy_file_checks`,
`filemap_splice_read` and `filemap_fault` all test `i_size_read` before any request. Two exact fixes were considered and not built. Giving
the kernel too large a size makes `lseek(SEEK_END)` wrong instead. Having every extending write and append wait for each host that has the
file open ends write-behind, and costs a shared log one message for each reader and record.

**Test.** `test_reading_reaches_the_bytes_that_another_host_has_added`, whose cases `at once` are expected to fail, and
`test_a_copy_that_starts_inside_the_remembered_size_reaches_the_true_end` in `testing/regressions/test_stale_kernel_state.py`.
