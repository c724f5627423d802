# A host's own growth of a file did not reach the file's aliases

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A host opened a file. Another host renamed it, or ran `chmod`. The first host opened it again, and extended it through the newer descriptor.
Through the older one, `sendfile` and `copy_file_range` stopped at the old end, and a mapping gave `SIGBUS` past it. A store to the rest of the old last page
was dropped, although `msync` succeeded. The previous release does the same.

**Found by.** Two outside testers, of the clients and of the promises, each with random calls and no faults.

**Cause.** The two descriptors had different FUSE nodes. The kernel raises only the remembered size of the caller's node, and crops a write-back at that of the page's node.
The mount raised all nodes for another host's growth, but none for its own.

**Fix.** Before the mount answers a write, a truncate, a `fallocate` or a copy, it raises the other nodes of a file that it follows, as it does for another host.
It first drops their last page, so that stores past the old end do not become part of the file. Shrinking, punching and zeroing already dropped the pages of all nodes.
That fix was incomplete when both nodes grew at once: [a write that was answered during a raise called it off](own-write-called-off-a-raise.md). That is fixed too.

**Cost.** Only for a file that has an alias. A long write is no longer answered early. If the file is also open for reading, each of those calls fetches its size,
which asks meta if other hosts write it too. Two calls that extend it through different nodes at once can wait 10 ms for each other's inode lock. Not measured.

**Test.** `testing/regressions/test_aliases.py`.
