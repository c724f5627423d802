# One volume's writer could fill the drives' indexes, whatever its quota

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A client with limited credentials stored fences and tombstones under made-up identifiers. Enough of them make a drive [report no free space](../hostile-writers.md#the-index), for every volume.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A volume's [limit on chunks](limited-clients-and-containers-are-trusted-too-far.md) counts neither, and held up only patches.

**Fix.** Storage servers and meta's relay refuse fences and deletions from limited credentials. Only meta sends them, in this release and the previous one.

**Cost.** None.

**Test.** `a_limited_writer_cannot_fill_the_drives_indexes_with_fences_and_tombstones` in `crates/catena/tests/files/scopes.rs`.
