# Punching whole chunks needs room, if the file was ever in a snapshot

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A file of 300 MiB had been in a snapshot, which was deleted. A punch of 296 MiB gave `ENOSPC`, with 676 MiB free.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** Room for a copy is asked for every frozen chunk of the range, even one that is only dropped (`client/src/write/quota.rs`).

**Fix.** A punch asks for no room for a frozen chunk that it covers whole.

**Cost.** None.

**Test.** `test_whole_chunks_that_were_once_in_a_snapshot_can_be_punched_without_room_for_copies` in `testing/regressions/test_room.py`.
