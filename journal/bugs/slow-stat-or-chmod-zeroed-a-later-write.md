# On a busy host, a `stat` or a `chmod` still zeroed another host's later write

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** The test of [an earlier fix](kernel-zeroed-another-hosts-later-write.md) failed in 11 runs of 90 on a machine with a load of 400. A mapping showed a write, zeros, and that write again.

**Found by.** The test of an earlier fix, on a busy machine.

**Cause.** A log of every answer to the kernel showed four ways in which the lease had gone back before the kernel zeroed the page.

- The mount took a short page read as proof that the kernel had the smaller size, and kept no lease for the next answer. The kernel ignores such a read if another answer has overtaken it.
- A `chmod` was answered with the present size. Before its caller ran, a short page read lowered the kernel's size. The answer raised it again, and the kernel zeroed from the lower size on.
- The client gave up on a lease for pages as soon as it found a shared lease, which another thread had got.
- After a `chmod`, a page read waited for the recall, the recall for the kernel, and the kernel for that read, until the recall went ahead after 5 s. We infer that the read's `getattr` was asking meta, since the test failed far less often once it no longer could.

**Fix.** Once a file has shrunk, the mount asks the kernel for its size before it answers a `stat`. Every `chmod`, `chown` or `utimes` of an open file with pages keeps the lease.
The client asks for that lease up to eight times, and a page read takes the size from its own lease.

**Cost.** A `stat` of a file that is open, has had pages and has shrunk takes one more call to the kernel. A `chmod`, `chown` or `utimes` of any open file with pages gets a lease for pages, and holds up recalls until its caller has had a core.
Under a meta leader of the last release, such calls beside other hosts' appends held up every call on the file for 1 to 4 s, and once a load for 7 s. An earlier build took at most 1.3 s. The eight requests are the likely cause.
The call [now asks for ownership after two](chmod-zeroed-a-later-write-during-an-upgrade.md), but that measurement has not been repeated.

**Test.** `test_a_mapping_keeps_what_another_host_writes_just_after_the_file_is_found_shorter` in `testing/regressions/test_mapped_stores.py`, which shows the bug only on a busy machine.
`no_order_of_calls_beside_another_hosts_growth_misleads_the_mount` in `crates/mount/src/kernel/size_model.rs` covers the mount's knowledge of the kernel's size.
