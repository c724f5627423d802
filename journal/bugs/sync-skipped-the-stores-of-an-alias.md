# `fsync` and `close` skipped the stores that were made through an alias

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A host opened a file. Another host renamed it, or ran `chmod`. The first host opened it again, mapped the older descriptor and stored to it.
`fsync` of the newer descriptor succeeded. The host then died, the stores were gone, and no host was told. The previous release does the same.

**Found by.** An outside tester of the clients.

**Cause.** The two descriptors had different FUSE nodes. Before a sync or a `close`, the kernel writes back only the pages of the caller's node.
The mount made up for that in a read, a rename, a link and `syncfs`, but not here.

**Fix.** Before it syncs, the mount has the kernel write back and drop the pages of the file's other nodes. It does so for every sync while the file is open for writing on this host, and for the `close` of a descriptor for writing.

**Cost.** Only for a file that has an alias with pages: the alias's mappings must read their pages again after each such call. Not measured.

**Test.** `test_a_sync_or_a_close_saves_the_stores_that_were_made_through_an_alias` in `testing/regressions/test_mapped_stores.py`.
