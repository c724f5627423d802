# A mapping can show bytes that its own host's `read` has already seen changed, while that change is stalled

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One thread punched a hole. Before that call returned, a second thread on the same host read zeros there with `read`, and
then loaded the old bytes through a mapping. `catena-test races` found it.

**Cause.** The pages were dropped only at the end of the punch. A write had the same flaw, if a page was read again after the kernel's own
drop.

**Fix.** A punch or a write first drops its range, and page reads of that range take turns with it. The range is dropped again before the
call returns.

**Cost.** A write to a mapped file waits for two drops.

**What remains.** To rule out a deadlock, neither side waits for more than 2 s. So if a punch or write stalls for longer, a page can be read
under it. No load that begins after the call has returned is affected.

**Test.** None for what remains, which needs a page read to finish under a stalled change, and a load just before that change returns.
`test_a_mapping_is_not_behind_a_read_while_its_host_punches_a_hole` in `testing/regressions/test_mapped_stores.py` shows the rest.
