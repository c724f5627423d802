# An asynchronous overwrite, a truncate and a page fault hang a file

**Status:** fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** One host truncated a file, loaded from it and overwrote it through `io_submit`, while another host wrote it. All four calls hung.

**Found by.** Random mixes of calls on one file, on a lab.

**Cause.** The truncate keeps the lease until its caller returns, and that caller waits for a page read. The read waits for the overwrite, which is in flight without the inode lock. The overwrite waits for a lease, behind the other host's recall, which waits for the truncate.

**Fix.** While a recall waits for a kept lease, a page read passes this host's changes after 50 ms (`mount/src/kernel/page_reads.rs`). A change that was passed drops its pages again before it returns.
Until then a `read` of its bytes waits, so no load gives older bytes than an earlier `read`.

Making the truncate wait for the write was rejected: the write can need a write-back, which the kernel holds back during a truncate.

**Cost.** 50 ms for the calls that meet in this way, and one more lock in each read.

**Test.** `test_an_asynchronous_write_a_truncate_and_a_fault_do_not_hang` in `testing/regressions/test_calls_beside_mappings.py`, and `no_read_shows_a_passed_change_before_the_old_page_has_gone`.
