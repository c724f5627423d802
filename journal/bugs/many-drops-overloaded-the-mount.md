# Thousands of modified files kept other mappings stale on a cut-off host

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Processes had stored to 6,000 mapped files when their host was cut off. Readers of other, unmodified files loaded old bytes for 10 s after another host's `fsync`.
And after a crash with 500 modified pages, a pause lasted over a minute if several mounts on the machine did the same.

**Found by.** An outside test of the mount on a busy host, and the tests of pauses on a loaded machine.

**Cause.** All files' drops shared one queue, in no order, and a drop of modified pages keeps its thread until the host is back. A thousand such threads each polled every 2 ms under one lock, which starved the pause.
The end of any drop woke the waiters of all. And each write-back that opened its file read `/proc/locks`, which takes tens of milliseconds under a lock of the whole machine.
Each also took a second thread to keep its pages, and listed all processes if it failed under an inflated size.

**Fix.** Files that cannot have modified pages are dropped first. A drop sleeps until it ends or a page read of its node begins, and wakes only its own file's waiters. One read of `/proc/locks` serves all the write-backs that are waiting for one.
The pages of 16 write-backs are kept at a time, and a refused write-back lists no processes.

**Test.** `test_drops_that_wait_for_the_cluster_use_no_processor` in `testing/regressions/test_many_open_files.py`, and `the_callers_that_come_during_a_read_share_the_next` in `crates/mount/src/fuse/file_leases.rs`.
