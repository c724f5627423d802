# Accepting a restored copy accepts its original too

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A file in `/corpus` was in doubt, and so was a copy in `/scratch` that `catena snapshot restore` had made. After `catena accept --path /scratch`, the original gave old bytes, even in a chunk that the copy did not have.
The command named it only afterwards.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** Acceptance is recorded for the inode that created the chunks (`catena/src/accept.rs`, and `accept` in `meta/src/volume/doubts.rs`).

**Fix.** The command changes nothing unless its paths cover every live path that it would accept, and lists the others.

**Cost.** A copy and its original cannot be accepted apart. Each hard link must be named too.

**Test.** `test_accepting_a_restored_copy_leaves_its_original_in_doubt` in `testing/regressions/test_ends_of_doubts.py`.
