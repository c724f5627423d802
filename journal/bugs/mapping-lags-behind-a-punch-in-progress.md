# A mapping can show bytes that its own host's `read` has already seen changed, while that change is stalled

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One thread punched a hole. Before that call returned, a second thread on the same host read zeros there with `read`, and
then loaded the old bytes through a mapping. `catena-test races` found it.

**Found by.** `catena-test races`.

**Cause.** The pages were dropped only at the end of the punch. A write had the same flaw, if a page was read again after the kernel's own
drop.

**Fix.** A punch or a write first drops its range, and page reads of that range take turns with it. A page read waits for as long as the change takes.
A change waits only 2 s for a stalled page read, which then starts again. The range is dropped again before the call returns.
Each drop is waited for as long as write-backs are being served. With a limit of 1 s, one held write-back left the pages behind it stale after the write had returned.

The kernel drops pages in order, and cannot skip one: `invalidate_inode_pages2_range` in `mm/truncate.c` waits for each page's write-back in turn.
If that write-back does not reach the mount for 1 s, it may need the write's own memory or place in the kernel's queue. The write then [goes around](mapping-stays-stale-on-a-cut-off-host.md) the modified pages, and drops the others. It also does so after 60 s.

**Cost.** A write to a mapped file waits for two drops, and for the write-backs that they meet. While a write or a punch is stalled, so are this host's page faults in its range. For an append,
that is the end of the file, or the whole file if it has two sets of pages.

**What remains.** Going around takes a thread for each modified page, and stops at about a hundred. With more in the write's range, the pages behind them stay.
The kernel has just dropped that range itself, so this matters only if the file has two sets of pages, or if threads have read those pages again in between and stored to them.
With two sets, a load can then be stale even after the write has returned, until the drop ends.

**Test.** `test_a_mapping_is_not_behind_a_read_while_a_write_waits_for_a_write_back` fills the kernel's queue. Its case with 2,000 modified pages is expected to fail, and may pass on a busy machine.
The tests in `mount/src/kernel/page_reads.rs` show a stalled change and a stalled read, and
`test_a_mapping_is_not_behind_a_read_while_its_host_punches_a_hole` and `test_a_mapping_shows_its_hosts_write_while_another_pages_write_back_is_held` in `testing/regressions/test_mapped_stores.py` show the rest.
