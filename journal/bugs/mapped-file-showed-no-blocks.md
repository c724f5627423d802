# `tar --sparse` archived zeros for a file that was filled through a mapping

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A program sized a file and stored to it through a mapping. Before any sync, `tar --sparse` on the same host archived only zeros, and succeeded.

**Found by.** Tests of common programs, on a lab.

**Cause.** `st_blocks` counted only chunks that had been written back, and `tar` does not read a file that has no blocks.

**Fix.** While this host may have stores that are not written back, its `stat` counts the whole file as allocated.

**Cost.** On that host, `du` meanwhile overstates a sparse file.

**Test.** `test_tar_archives_stores_that_have_not_been_written_back` in `testing/regressions/test_every_read_agrees.py`.
