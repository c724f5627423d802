# During an upgrade, a `chmod` or a `stat` zeroed another host's later write

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** The mounts ran this release, and the meta leader the previous one. One host kept calling `chmod` or `fstat` on a file that it had mapped, while others shortened the file and wrote to it.
The mapping showed a write, zeros, and that write again: within a second with `chmod`, and within half a minute with `fstat`.

**Found by.** The developer, by running the test of [an earlier fix](kernel-zeroed-another-hosts-later-write.md) on such a cluster.

**Cause.** Those calls keep a lease for pages while the kernel zeroes part of a page. That leader gives a reader of a contended file only a shared lease, so the call gave up after eight requests, and answered without one.

A page read that finds a shared lease asks for ownership. That request was not counted among those that such a call must wait for, so a lease could be kept while the read that the kernel needs was waiting at meta.
Logs showed that order under this release's leader too, but never the zeros.

**Fix.** After two shared leases the call asks for ownership, as a page read does. All of a page read's requests are counted.

**Cost.** Under that leader, a `stat` or a `chmod` of a mapped file can take the file from its writers. Beside two appending hosts, appends fell from about 2,400 to 1,500 in 15 s, and the longest call from 1.2 to 0.6 s.

A client that may not write cannot ask for ownership, and still gives up. That remains a part of the earlier bug.

**Test.** `test_a_file_that_is_found_shorter_keeps_a_later_write_under_the_previous_releases_meta` in `testing/regressions/test_mapped_stores.py`. It needs `CATENA_PREVIOUS_BINARY`, so CI skips it.
No test shows the uncounted request alone.
