# `fsck` misses a snapshot's file that has lost its end

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A chain lost an append to a file that only a snapshot still had. After `catena accept --all` the file gave `EIO`, and `catena fsck --data` found no damage.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** Only live files are checked for short chunks (`meta/src/check/doubts.rs`).

**Fix.** The check also covers the frozen chunks of dense files: in snapshots, and in the files that were restored from them.

**Cost.** `fsck` keeps the layouts of those files in memory.

**Test.** `test_fsck_names_a_snapshots_file_that_has_lost_its_end` in `testing/regressions/test_false_health.py`.
