# Truncates of a file that other hosts map can stall all its calls

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** First in `catena-test upgrade`, 30 s after its last step. It needed no fault. One host truncated a file again and again, another wrote it, and three
called `stat` and loaded from mappings. Every call on that file then stalled for 5 s, about ten times a minute. Other files went on.

**Found by.** `catena-test upgrade`.

**Cause.** A `stat` that finds a mapped file shorter [holds up recalls until the kernel has zeroed a page](kernel-zeroed-another-hosts-later-write.md), for at most 5 s. The kernel first waits for a read of that page.
The stacks of seven stalls showed two ways in which that read waited for the recall:

- It was queued behind a write of the same host, which waited at meta behind the call that had caused the recall. A truncate or a punch excludes writes by the kernel's inode lock, but a `stat` takes no lock.
- It waited for a second `stat` to get a lease, though the first had got one. The second waited for the recall to be answered.

Mending only the second had left the stalls as they were. With both mended, about one run of the test in five still stalled, in a third way:
a page read whose lease had ended asked meta again, and the host's own truncate meanwhile began to keep a lease.

**Fix.** Such a `stat` now takes turns with the host's own writes, punches and changes of attributes (`crates/mount/src/kernel/turns.rs`). A page read goes on as soon as there is a lease for it, and no lease is kept while any page read is asking meta.

At first the turns added a stall of 5 s on a host that also stored. Its truncate waited for a `stat`, whose caller waited for a write-back, which the kernel holds back during a truncate. A truncate now waits for only 0.25 s.
That caller had mostly gone on to `mmap` the file, so the lease is no longer kept for a caller that waits in `mmap`.

Two more stalls needed no stores, only a page read that a busy machine had made slow. One of them [is fixed](truncate-waited-for-a-slow-page-read.md).

**What remains.** If hosts also store to their mappings, all calls on the file can still stall. Stalls of both lengths were seen before the fixes too.

- For 5 s, though no run has shown it since the last change. A truncate waits for a recall to be answered, the recall for a `stat`'s caller, and that caller for a write-back, which the kernel holds back during the truncate.
- For 20 s, which is as long as a host with stores [waits for other hosts to stop reading](read-after-munmap-misses-stores.md). [One cause of such a wait is fixed](chmod-beside-stores-stalled-a-file.md). We have not shown that it was the only one.

**Cost.** That `stat` waits for the host's changes to the file that are in progress, and later changes wait for it, each for up to 5 s. Other calls to `stat` do not wait.

**Test.** `test_truncates_of_a_file_that_other_hosts_map_stall_no_call` in `testing/regressions/test_mapped_stores.py` must pass without stores. With them it is expected to fail, though not every time.
`a_truncate_soon_goes_ahead_of_a_stat_that_waits_for_it` is in `turns.rs`, and `no_lease_is_kept_during_a_page_read_that_has_had_to_ask_meta_again` in `crates/catena/tests/files/keepers.rs`.
