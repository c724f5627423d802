# The kernel zeroed another host's later write in a mapped page

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** One host punched a hole, and another wrote there at once. A mapping on the first host showed that write, then zeros just as the punch returned, and then the write again.
`catena-test races --faults crash,upgrade --seed 628793` found it. A truncate did the same, and so did a `stat` or a `chmod` that found the file shorter. A store to such a page could have written the zeros back.

**Found by.** `catena-test races`.

**Cause.** After those answers the kernel zeroes part of a page by itself (`truncate_pagecache_range` and `truncate_pagecache`), and first waits for a read of that page.
The lease had gone back by then, so the read brought the other host's later write.

**Fix.** Recalls now wait until the caller has finished, which `/proc` shows, or for a hidden caller the kernel's inode lock. Page reads go on under that lease.
A punch keeps the ownership under which it was made. The other calls first get [a lease for pages](../leased-pages.md), and answer with the size under it, so the kernel zeroes only what lies past the true end.
The read itself can be neither held back, since the kernel waits for it, nor failed, since that gives `SIGBUS`.

A truncate under modified pages can wait for no drop, since the kernel holds their write-backs until the answer. It keeps the ownership that [its own request to meta grants](mapping-stays-stale-on-a-cut-off-host.md),
and a recall that has begun lets page reads go on again. That request may have gone ahead of another host's stores, which those reads would miss. So meta says whether it has (`InodeInfo::has_passed_no_stores`).

**Cost.** After a punch that begins or ends inside a page, another host's call waits until the caller has had a core, for up to 5 s. The same goes for the other calls, if the file is open and has had pages on this host, and its new end is inside a page.
Those calls then also wait for another host's writes to be published.

**What remains.** The zeros can still show for a moment, and are saved for good if this host stores anywhere in that page:

- if this host truncates under modified pages, and cannot serve page reads as the owner: another host has stores waiting too, an earlier page read is still asking meta, or the meta leader is of the last release.
  A page read then needs the next lease, and the kernel waits for that read;
- if the caller needs over 5 s, or a hidden one over 1 s. A hidden `stat` gets only 10 ms, since it holds no lock, as does any hidden call on a mount without root;
- if the meta leader is of the last release, the file is contended, and this client [may not write](chmod-zeroed-a-later-write-during-an-upgrade.md);
- perhaps after a `chmod` on a very busy host, [although four causes of that are fixed](slow-stat-or-chmod-zeroed-a-later-write.md). See below;
- if the file's first page is read only after the answer;
- if a `stat` needs over 0.25 s, and this host's truncate [goes ahead of it](truncate-waited-for-a-slow-page-read.md). With the storage servers paused, a tester lost a synced write in one such turn of 28, and did not trace it;
- if this host stores to those very bytes before the call has returned, or if its mount is being upgraded just then.

**What we tried.** For the first gap, a truncate that could keep no lease answered with its size rounded up to a page, so that the kernel zeroes nothing. It first raised the kernel's size past that,
since a newer kernel also zeroes when a size grows, and it cropped the last page's write-back at the true end. With two hosts' pages modified, the zeros then showed in none of 373 truncates, against 3 of 373 without.
But the kernel remembers a size that the file never had, and the mount has no message that lowers it. A `sendfile` right after the truncate gave 4,096 bytes of a file of at most 72 in 5 of 53 tries, against none of 50.
A hidden caller's write at that size was always refused as [ambiguous](../../docs/semantics.md#ambiguous-writes-and-truncates). That trades a rare fault for commoner ones, so we did not keep it.

The failure after a `chmod` was last seen at a load of 400. It did not return in over 50 runs of 30 s, with busy cores or with random delays in the mount.
With [a fix of that time](truncate-held-up-other-hosts.md) taken out, one run of two with such delays showed a page read waiting 5 s for the recall, so that may have been the cause.
[A raise that was counted too late](slow-raise-hid-a-smaller-size.md) is another possible one, and is fixed too. Neither is proven, so the test keeps its mark.

**Test.** `test_a_mapping_keeps_what_another_host_writes_just_after_a_punch_or_a_truncate` and the six tests after it, in `testing/regressions/test_mapped_stores.py`. The last three truncate under modified pages. They are expected to fail, and may pass:
with only one host's pages modified, one run in thirty failed on a busy machine. The test of a hidden `stat` may fail too, though it passed 20 runs of 20.
The slow truncate under one host's page fails despite its mark if over 3 of its 20 turns show zeros. Without the fix 1 to 8 did, and with it none of 800.
`a_truncate_under_modified_pages_keeps_its_lease_though_a_recall_has_begun` in `crates/catena/tests/files/keepers.rs` plays the kernel, and must pass.
`test_a_punch_does_not_zero_another_hosts_later_write_in_a_mapping` in `test_mapped_stores.py` compares the mapping with the file.
No test shows a punch whose caller is too slow. The caller would have to stall inside the kernel, between the answer and the zeroing, where no signal stops it.
A busy core delays it there, but not reliably for seconds.
