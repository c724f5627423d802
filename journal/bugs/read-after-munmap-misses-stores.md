# Another host's read just after `munmap` can miss the stores

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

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

That drop of the other pages stalls if the kernel writes none back. A truncate or a sync does that (`fuse_set_nowrite`) before it sends any request, and waits for the very write-back that is held.
After 1 s the mount used to tell meta that the pages had gone, and any of them could then be stale. Now it says so only when no program can use them:

| Whose drop stalls | What happens |
|---|---|
| One host's | It answers its write-back once the others have dropped their pages. They wait for its whole drop. |
| Several hosts' | Each goes around its stalled pages, and drops the rest. |
| Several hosts', each behind hundreds of modified pages | Each [pauses](../paused-mappers.md) the file's users until its drop has ended. |

Before Linux 6.16, `munmap` does not wait for the answers at all (until commit `0c58a97f919c`). Another host read the old byte 15 times of 15 on 6.12, with no fault.
On those kernels, the pages of a file that is open for writing are now read only under ownership, and a drop also waits for the write-backs that the kernel has queued.

**The kernel's part.** It reports no first store: `fuse_page_mkwrite` sends no request (`fs/fuse/file.c:2591` in 6.12.124). And `munmap` cannot fail: `fuse_vma_close` returns `void` (line 2568).
The mount can delay `munmap` only by holding a write-back, whose pages then cannot be dropped. `msync`, `fsync`, `close` and an unlock are always enough.

A host that is cut off until its lease ends must drop its pages. Its stores arrive when it returns, or are [reported as dropped](late-store-replaced-a-synced-write.md).
Holding the first write-back, and going around it, was built and tried on Linux 7.3. `munmap` then waited.
But `sendfile` takes a cached page without its lock, and gave the old bytes after another host's synced write. With 2,000 modified pages a load did too. So that was not kept.

If two hosts have unsynced stores in *the same page*, one's write-back must be answered first. The other's page cannot be dropped until its own has been, so for that moment it lacks the first host's stores.
A drop that waits for the page keeps loads from it, but `sendfile` takes no lock (`filemap_get_pages` in `mm/filemap.c`).

**Cost.** One new request. Such a drop waits for the other hosts' drops, and for the lease of a dead reader to run out.
Before Linux 6.16, hosts that open a file for writing and only read its mapping take turns.

**Test.** `test_a_host_whose_write_backs_are_held_up_sees_anothers_stores_after_munmap` in `testing/regressions/test_held_up_hosts.py`, and `test_stalled_drops.py`, whose last test pins the page that cannot be dropped.
`test_another_host_sees_the_stores_after_munmap` and the four tests after it, in `testing/regressions/test_mapped_stores.py`.
`test_munmap_cannot_fail_on_a_host_that_stays_cut_off_and_the_stores_arrive_later` there pins the host that is cut off.
