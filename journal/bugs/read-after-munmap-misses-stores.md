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
A truncate that leaves a drop unfinished takes ownership before it returns.

If two hosts had stores at once, one's `munmap` returned before the other's drop had ended, and a *mapping* there still showed the old bytes. Neither can wait for the other's whole drop, which needs the answers.
So each now leaves only its first write-back unanswered, which keeps `munmap` waiting, drops all its other pages, and tells meta. That write-back is answered when every such host has done so.

**What remains.** `msync`, `fsync` and `close` are enough in all of these cases.

- A host that is cut off until its lease ends must drop its pages, and so answer their write-backs. Failing them would lose the stores.
  Holding the first write-back, and going around it, was built and tried on Linux 7.3. `munmap` then waited, and with one modified page so did a load through another mapping, because a drop
  unmaps a page before it locks it. But `sendfile` takes a cached page without its lock, and gave the old bytes after another host's synced write. With 2,000 modified pages a load did too.
  That trades one stale read for another, so it was not kept.
- The answer is also given after 20 s, and under a meta leader of the last release. A new leader does not know which requests were to go first.
- If two hosts have stores at once, the pages of the unanswered write-back stay a moment longer. `sendfile` can read them, and so can a load if they are over about a hundred.
  Other pages stay if their drop stalls for a second, as it does during a truncate on that host.

**Cost.** One new request. Such a drop waits for the other hosts' drops, and for the lease of a dead reader to run out. Its write-backs meanwhile
take places in the kernel's queue, which all files share.

**Test.** `test_another_host_sees_the_stores_after_munmap`, `test_the_mapping_of_a_host_that_has_stores_too_is_current_after_another_hosts_munmap` and `test_every_host_sees_the_stores_after_munmap_during_a_drop` in
`testing/regressions/test_mapped_stores.py`. `test_another_host_sees_the_stores_after_munmap_on_a_host_that_stays_cut_off` is expected to fail.
