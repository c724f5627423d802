# A large mapping stays stale for seconds on a host that is cut off

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** 64 workers had read a mapping of 4 GiB, and their host was cut off. For 5 to 9 s after another host's synced write, loads gave the old bytes.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** The drop of the pages begins 2 s before the lease ends, however large it is (`client/src/maintenance.rs`). The kernel needed 9 to 11 s to clear the page tables.

**Fix.** None has been built. Have meta wait for as long as the host has said that its drop may take. Or begin earlier, and drop ranges in parallel.

**Test.** `test_a_cut_off_hosts_pages_are_gone_with_its_lease_however_often_they_are_mapped` in `testing/regressions/test_stale_mappings.py` is expected to fail, though not in every run.
