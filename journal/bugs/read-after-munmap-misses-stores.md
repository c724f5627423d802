# Another host's read just after `munmap` can miss the stores

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A program stored to a mapping, called `munmap` without `msync` or `close`, and had another host read the file. The read gave the old bytes.
The stores arrived a moment later. This needs a drop of the pages at that time, or a write-back that waits for over 2 s, and came with [the lease for pages](../leased-pages.md).

**Cause.** `munmap` sends no request. It waits only for the answers to write-backs, and in both cases those are answered before they are applied. That is
safe while this host owns the file. It does not own it if the file was unchanged for 30 s before its pages were read, or if its own truncate has just given the lease back.

**Fix.** None found. With cached leases, two hosts that each waited for ownership before answering would wait for each other's drop. After a truncate, the
wait would keep stale pages readable for longer, which is another wrong answer. The lost and mixed stores that the lease prevents were worse.
`msync`, `fsync` and `close` do wait until the stores are applied.

**Test.** `test_another_host_sees_the_stores_after_munmap` in `testing/regressions/test_mapped_stores.py` is expected to fail.
