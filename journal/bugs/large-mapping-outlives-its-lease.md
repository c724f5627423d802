# A large mapping stays stale for seconds on a host that is cut off

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** 64 workers had read a mapping of 4 GiB, and their host was cut off. For 5 to 9 s after another host's synced write, loads gave the old bytes.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** The drop of the pages begins 2 s before the lease ends, however large it is (`client/src/maintenance.rs`). The kernel needed 9 to 11 s to clear the page tables.

**Fix.** A drop is shared between up to 32 threads, one for each core, in ranges of at least 8 MiB (`mount/src/kernel/files/pages.rs`).
On eleven busy cores, the case above gave old bytes for 0 and 0.4 s, against 5.6 and 8.3 s.

A drop still outlasts the lease if there are too many mappings for the host's cores, and a file that is open for writing has one thread.
So once it has lasted 0.3 s, the processes that use the file are [paused](../paused-mappers.md) until it ends (`mount/src/overdue_pages.rs`).

Meta could instead wait for as long as the host has said that its drop may take. But the mount cannot know that time, because neither `mmap` nor a fault on a cached page sends a request. And every dead host would then hold up writers for as long.

**Cost.** A drop of a mapped file of over 8 MiB starts threads.

**Test.** `test_a_cut_off_hosts_pages_are_gone_with_its_lease_however_often_they_are_mapped` in `testing/regressions/test_stale_mappings.py`, and `test_a_writable_mapping_gives_no_old_bytes_while_one_thread_drops_its_pages` in `test_paused_mappers.py`.
