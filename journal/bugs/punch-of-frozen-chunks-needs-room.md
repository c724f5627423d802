# Punching whole chunks needs room, if the file was ever in a snapshot

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A file of 300 MiB had been in a snapshot, which was deleted. A punch of 296 MiB gave `ENOSPC`, with 676 MiB free.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** Room for a copy is asked for every frozen chunk of the range, even one that is only dropped (`client/src/write/quota.rs`).

**Fix.** None has been built. Ask only for the two chunks at the edges.

**Test.** `test_whole_chunks_that_were_once_in_a_snapshot_can_be_punched_without_room_for_copies` in `testing/regressions/test_room.py` is expected to fail.
