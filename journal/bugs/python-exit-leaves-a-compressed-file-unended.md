# Python: an exit can leave an unclosed compressed file unreadable

**Status:** not a bug. **Kind:** lost data. **Area:** other.

**How it showed.** A program with a daemon thread exited without closing a compressed text file from `fs.open`. The file had only its header, and reading it raised `EOFError`.

**Found by.** A tester who attacked the fixes to the Python package.

**Cause.** Only `close` makes a codec write the end of its stream. Python runs no finaliser for what a daemon thread can still reach, which includes the globals of the thread's function. `gzip.open` on a local disk has the same fault.

**Fix.** None. Close the file. We tried ending each stream after the last exit handler if other threads remained, and undid that. Most daemon threads, such as that of `logging`'s `QueueListener`, do not keep the file, so its finalisers still run and may write. Those writes then failed, and left a valid stream without its tail: an unclosed `tarfile` lost everything. A file that reads as complete is worse than one that fails.
A second stream for the late writes is no cure: a zip archive cannot have one, and some readers, such as `tarfile` in mode `r|gz`, stop after the first. No Python code can run after the last finaliser.

**Test.** `test_python_does_not_end_a_compressed_file_that_a_daemon_thread_keeps` in `testing/regressions/test_kernel_limits.py`, with the package and on a local disk. `test_a_finaliser_may_write_to_a_compressed_file_beside_a_daemon_thread` in `python/tests/test_fsspec.py` fails with the fix that was undone.
