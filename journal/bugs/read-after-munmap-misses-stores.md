# Another host's read just after `munmap` can miss the stores

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A program stored to a mapping, called `munmap` without `msync` or `close`, and had another host read the file. The read gave the old bytes.
The stores arrived a moment later. This needs a drop of the pages at that time, or a write-back that waits for over 2 s, and came with [the lease for pages](../leased-pages.md).

**Cause.** `munmap` sends no request. It waits only for the answers to write-backs, and in both cases those are answered before they are applied. That is
safe while this host owns the file. It does not own it if the file was unchanged for 30 s before its pages were read, or if its own truncate has just given the lease back.

**Fix.** Waiting for ownership would not do, because two hosts would wait for each other's drop. So under a cached lease, the answer waits until nobody can read
without the stores. Meta says so (`CheckReadersWait`) once each other holder has given its lease back, or is itself waiting to write back. Such a host reads
nothing until it has applied its stores and given the ownership up again, and meta puts new readers behind all of them.
A truncate that leaves a drop unfinished takes ownership before it returns.

**What remains.** `msync`, `fsync` and `close` are enough in all of these cases.

- A host that is cut off until its lease ends must drop its pages, and so answer their write-backs. Failing them would lose the stores.
  Holding the first write-back, and going around it, was built and tried on Linux 7.3. `munmap` then waited, and with one modified page so did a load through another mapping, because a drop
  unmaps a page before it locks it. But `sendfile` takes a cached page without its lock, and gave the old bytes after another host's synced write. With 2,000 modified pages a load did too.
  That trades one stale read for another, so it was not kept.
- The answer is also given after 20 s, and under a meta leader of the last release. A new leader does not know which requests were to go first.
- If two hosts have stores at once, one's `munmap` can return before the other's drop has ended. Until then, a *mapping* there can show the old bytes.

**Cost.** One new request. Such a drop waits for the other hosts' drops, and for the lease of a dead reader to run out. Its write-backs meanwhile
take places in the kernel's queue, which all files share.

**Test.** `test_another_host_sees_the_stores_after_munmap` and `test_every_host_sees_the_stores_after_munmap_during_a_drop` in
`testing/regressions/test_mapped_stores.py`. `test_another_host_sees_the_stores_after_munmap_on_a_host_that_stays_cut_off` is expected to fail.
