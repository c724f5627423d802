# Another host's read just after `munmap` can miss the stores

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A program stored to a mapping, called `munmap` without `msync` or `close`, and had another host read the file. The read gave the old bytes.
The stores arrived a moment later. This needs a drop of the pages at that time, or a write-back that waits for over 2 s, and came with [the lease for pages](../leased-pages.md).

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** `munmap` sends no request. It waits only for the answers to write-backs, and in both cases those are answered before they are applied. That is
safe while this host owns the file. It does not own it if the file was unchanged for 30 s before its pages were read, or if its own truncate has just given the lease back.

**Fix.** Waiting for ownership would not do, because two hosts would wait for each other's drop. So under a cached lease, the answer waits until nobody can read
without the stores. Meta says so (`CheckReadersWait`) once each other holder has given its lease back, or is itself waiting to write back. Such a host reads
nothing until it has applied its stores and given the ownership up again, and meta puts new readers behind all of them.
A truncate under modified pages gets ownership with its reply. That wait had a limit of 20 s, and now has none.

If two hosts had stores at once, one's `munmap` returned before the other's drop had ended, and a *mapping* there still showed the old bytes. Neither can wait for the other's whole drop, which needs the answers.
So each now leaves only its first write-back unanswered, which keeps `munmap` waiting, drops all its other pages, and tells meta. That write-back is answered when every such host has done so.

Before Linux 6.16, `munmap` does not wait for the answers at all (until commit `0c58a97f919c`). Another host read the old byte 15 times of 15 on 6.12, with no fault.
On those kernels, the pages of a file that is open for writing are now read only under ownership, and a drop also waits for the write-backs that the kernel has queued.

**The kernel's part.** It reports no first store: `fuse_page_mkwrite` sends no request (`fs/fuse/file.c:2591` in 6.12.124). And `munmap` cannot fail: `fuse_vma_close` returns `void` (line 2568).
The mount can delay `munmap` only by holding a write-back, whose pages then cannot be dropped. `msync`, `fsync`, `close` and an unlock are always enough.

A host that is cut off until its lease ends must drop its pages. Its stores arrive when it returns, or are [reported as dropped](late-store-replaced-a-synced-write.md).
Holding the first write-back, and going around it, was built and tried on Linux 7.3. `munmap` then waited.
But `sendfile` takes a cached page without its lock, and gave the old bytes after another host's synced write. With 2,000 modified pages a load did too. So that was not kept.

**What is left.** If another host has unsynced stores to the file too, each holds a write-back for the other. That host's `read` waits, but its held pages stay a moment longer.
So do its other pages if its kernel writes none back for 1 s, as in a truncate (`fuse_set_nowrite`) or behind a full queue. `drop_pages_outside` then carries on, and `munmap` returns.
That limit is the mount's own. Without it, a truncate that has sent no request could wait for the held write-back for ever.

**Cost.** One new request. Such a drop waits for the other hosts' drops, and for the lease of a dead reader to run out.
Before Linux 6.16, hosts that open a file for writing and only read its mapping take turns.

**Test.** `test_a_host_whose_write_backs_are_held_up_sees_anothers_stores_after_munmap` in `testing/regressions/test_held_up_hosts.py` is expected to fail, though not in every run.
For the fix, `test_another_host_sees_the_stores_after_munmap` and the four tests after it, in `testing/regressions/test_mapped_stores.py`.
`test_munmap_on_a_host_that_stays_cut_off_does_not_return_before_its_stores_can_be_read` there shows the kernel's part, and is expected to fail too.
