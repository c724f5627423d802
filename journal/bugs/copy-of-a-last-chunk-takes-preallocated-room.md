# After a snapshot, meta copies a last chunk without asking for room

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A snapshot held 40 logs, and a job preallocated nearly all the free space. Each log was then cut short and appended to, or appended to by two hosts. Most appends were refused, but the room was gone, and the job's `write` gave `ENOSPC` within its preallocation, after 104 MiB.
In 0.4.0 those writes [were accepted, and dropped](repair-took-preallocated-room.md).

**Found by.** An outside test of the core.

**Cause.** By reading: before such an append, meta copies the file's frozen last chunk (`start_copy` in `meta/src/volume/jobs.rs`). It checks only the quota for that copy, and never asks for room.

**Fix.** None has been built. Ask for the room before the copy, hold it meanwhile, and spend it afterwards. `trim_dirty_tails` needs the same.

**Test.** `test_appends_after_a_snapshot_leave_another_file_its_preallocated_room` in `testing/regressions/test_unasked_room.py` is expected to fail.
