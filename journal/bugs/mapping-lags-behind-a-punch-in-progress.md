# A mapping can show bytes that its own host's `read` has already seen changed, while that change is stalled

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One thread punched a hole. Before that call returned, a second thread on the same host read zeros there with `read`, and
then loaded the old bytes through a mapping. `catena-test races` found it.

**Found by.** `catena-test races`.

**Cause.** The pages were dropped only at the end of the punch. A write had the same flaw, if a page was read again after the kernel's own
drop.

**Fix.** A punch or a write first drops its range, and page reads of that range take turns with it. A page read waits for as long as the change takes.
A change waits only 2 s for a stalled page read, which then starts again.

The kernel drops pages in order, and waits for each page's write-back, which may need the write's own memory or place in the kernel's queue.
The write used to go around the modified pages after 1 s, which reached only about a hundred of them, and then went on. It now waits for the drop.
If no write-back is answered for 60 s, it fails with `EIO`, and has changed nothing.

**Cost.** A write to a mapped file waits for a drop of its range. While a write or a punch is stalled, so are this host's page faults in that range.

**Test.** `test_a_mapping_is_not_behind_a_read_while_a_write_waits_for_a_write_back` fills the kernel's queue.
The tests in `mount/src/kernel/page_reads.rs` show a stalled change and a stalled read, and
`test_a_mapping_is_not_behind_a_read_while_its_host_punches_a_hole` and `test_a_mapping_shows_its_hosts_write_while_another_pages_write_back_is_held` in `testing/regressions/test_mapped_stores.py` show the rest.
