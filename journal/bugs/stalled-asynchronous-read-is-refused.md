# A stalled asynchronous read gives `EINTR` because its process maps another file

**Status:** partly fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** An `io_submit` read into ordinary memory waited for the servers. Its process then called `msync` or `mmap` on another file, to which it had stored. The read gave `EINTR`.

**Found by.** An independent reading of the tests that had changed.

**Cause.** The mount cannot find an asynchronous read's buffer, which [may be in the mapping](read-into-a-mapping-loses-the-bytes.md). So it holds the write-back, and refuses the read after 5 s.

**Fix.** After 5 s the write-back goes ahead, and its page is kept. The read is refused only if that page has gone by the time of its reply, or could not be kept. An `msync` drops no page.

**What remains.** A second `mmap`, or another host's write, does drop the page. Answering the read and failing the next sync would spare ordinary reads.
But a read that is into the mapping would then lose bytes that a repetition now saves.

A `syncfs` drops the page too, and so does a `sync` by any program on the host. The first test below has failed by chance. A `syncfs` during its stall made it fail in the one run that we tried, and it passed 12 times without one.
No record of that chance failure was available, so this is a cause that fits, and is unproven.

**Test.** `test_a_short_stalled_read_outlasts_an_msync_of_another_file` in `testing/regressions/test_mapped_stores.py`. The asynchronous case of `test_a_stalled_read_outlasts_the_drop_of_another_file` is expected to fail.
