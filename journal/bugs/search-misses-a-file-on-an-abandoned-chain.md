# A search that missed a file on an abandoned chain ended the checks of syncs and renames

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** By reading: a file that got a chunk on an abandoned chain during meta's search, was renamed during it, or had no name, could be synced, and its directory renamed, until the next search.

**Found by.** A review of the design.

**Cause.** Syncs and directories' renames check files only while the volume may have lost some. The end of any search by names cleared that flag.

**Fix.** Only a pass over the inodes clears it (`meta/src/volume/lost_files.rs`). The pass stays at the first damaged file, and goes back when an earlier one gets such a chunk.

**Cost.** Each leader of a cluster with an abandoned chain makes one such pass, at 10,000 inodes and runs a tick.

**Test.** `a_search_that_has_missed_a_file_on_an_abandoned_chain_does_not_end_the_checks` in `crates/meta/src/volume/tests/doubts.rs`.
