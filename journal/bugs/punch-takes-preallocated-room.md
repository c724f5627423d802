# A punch takes room, even another file's preallocated room

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A job preallocated nearly all the free space. Another host punched holes that ended inside 40 sparse chunks. The job's `write` then gave `ENOSPC` within its preallocation, after 180 MiB.
In 0.4.0 those writes [were accepted, and dropped](repair-took-preallocated-room.md).

**Found by.** An outside test of the core.

**Cause.** By reading: a hole inside a chunk is written as zeros, and asks for no room (`client/src/write/holes.rs`). Only trailing zeros are left out, so one stored byte near the hole's end makes the drives store all the zeros before it.

**Fix.** None has been built. Write only the blocks that are not zeros already, and ask for room for those.

**Test.** `test_punches_leave_another_file_its_preallocated_room` in `testing/regressions/test_unasked_room.py` is expected to fail.
