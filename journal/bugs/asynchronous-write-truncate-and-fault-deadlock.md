# An asynchronous overwrite, a truncate and a page fault hang a file

**Status:** open. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** One host truncated a file, loaded from it and overwrote it through `io_submit`, while another host wrote it. All four calls hung.

**Found by.** Random mixes of calls on one file, on a lab.

**Cause.** The truncate keeps the lease until its caller returns, and that caller waits for a page read. The read waits for the overwrite, which is in flight without the inode lock. The overwrite waits for a lease, behind the other host's recall, which waits for the truncate.

**Fix.** None has been built. The page read could go ahead of a write that has no lease yet, which would then drop the page again.

**Test.** `test_an_asynchronous_write_a_truncate_and_a_fault_do_not_hang` in `testing/regressions/test_calls_beside_mappings.py` is expected to fail, though not in every run.
