# A mapping can show bytes that its own host's `read` has already seen changed, while that change is stalled

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One thread punched a hole. Before that call returned, a second thread on the same host read zeros there with `read`, and
then loaded the old bytes through a mapping. `catena-test races` found it.

**Cause.** The pages were dropped only at the end of the punch. A write had the same flaw, if a page was read again after the kernel's own
drop.

**Fix.** A punch or a write first drops its range, and page reads of that range take turns with it. A page read waits for as long as the change takes.
A change waits only 2 s for a stalled page read, which then starts again. The range is dropped again before the call returns.

**Cost.** A write to a mapped file waits for two drops. While a write or a punch is stalled, so are this host's page faults in its range. For an append,
that is the end of the file, and for a file with two sets of pages it is the whole file.

**What remains.** A write waits only 1 s for its first drop, which may need the write's own memory for a write-back. The kernel has just dropped that range itself, so
this matters only if threads read those pages again in between, one of them stores to a page, and that page's write-back stalls. No load that begins after the call has returned is affected.

**Test.** None for what remains, which needs page faults to finish between two steps of one system call. The tests in `mount/src/kernel/page_reads.rs` show a stalled change and a stalled read, and
`test_a_mapping_is_not_behind_a_read_while_its_host_punches_a_hole` in `testing/regressions/test_mapped_stores.py` shows the rest.
