# A host that returned from a partition dropped its stores, and told nobody

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A host stored to a mapping, and was cut off for 13 s. Another host listed the directory, which took its lease. After the first had returned, other hosts' syncs, renames and links succeeded, and the file had zeros.

**Found by.** An outside test of mappings under faults.

**Cause.** Meta counted only the [mappers](directory-rename-ignores-losses.md) that were expired at the time of the call. The host dropped its stores after it had rejoined, and told meta only at its own next sync or close.

**Fix.** A returning mapper is *unsettled* until it has dropped its old pages, reported any loss, and said so (`meta/src/volume/mappers.rs`). Syncs, renames and links wait for that. A report soon after the rejoin would have left a race.

**Cost.** Two commits for each file that a returning host has mapped for writing. Those calls wait about 0.25 s longer.

**Test.** `test_other_hosts_hear_of_the_stores_that_a_returning_host_drops` in `testing/regressions/test_unsaved_stores.py`.
