# A write waited 20 s for another host's stores

**Status:** fixed. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** Two hosts mapped a file that had not changed for 30 s. One stored to it, and the other called `pwrite`. Every use of the file then waited 20 s, with no fault.
This came with [the lease for pages](../leased-pages.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The writer keeps its cached lease while it asks for ownership. The host with the stores gives its own back only [once nobody else can read](read-after-munmap-misses-stores.md).
Its request would have recalled the writer's lease, but meta did nothing for a request whose own lease was being recalled.

**Fix.** A request to write back stores recalls the other hosts' leases in that case too.

**Test.** `test_a_write_from_a_host_that_maps_the_file_does_not_wait_long_for_another_hosts_stores` in `testing/regressions/test_mapped_stores.py`.
