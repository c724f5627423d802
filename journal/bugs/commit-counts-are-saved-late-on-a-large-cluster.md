# On a large cluster, the writes of the last 22 s could be lost unnoticed if all their drives forget them

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** By reading. All of a chain's drives lose flushed writes in a power cut. Reads then give old bytes, and there is an alert only if the manager had saved a count that includes those writes.

**Found by.** A review of the design.

**Cause.** The manager saved the commit counts of 128 drives a second, each in its own record. With 2,880 drives, a saved count could be 22 s old.

**Fix.** From level 8, each second's other counts share one record (`manager/src/planner/commit_sequences.rs`). The loss cannot be prevented, but it is silent only for about the last second, with up to 16,512 drives.

**Cost.** With over 128 busy drives, one more write to the manager's store each second, of about 15 bytes a drive: 40 KB at 2,880.

**Test.** `every_drive_of_a_large_cluster_that_loses_its_last_seconds_is_known_for_an_old_copy` in `crates/manager/src/planner/tests/outages.rs`.
