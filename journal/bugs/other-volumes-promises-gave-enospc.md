# A write was refused for room that another volume was about to give back

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two volumes filled a cluster together. A write gave `ENOSPC`, and 44 MiB beyond the margin stayed free.

**Found by.** The test that fills and empties a cluster at random.

**Cause.** Bytes that have just been stored count twice, until the drives have been measured again. A write waited that out for its own volume's promises, but knew nothing of other volumes'.

**Fix.** The manager says how much other volumes have promised. A write that would fit without that waits for up to 10 s.

**Cost.** A new field in the manager's answer. More refusals take the whole 10 s.

**Test.** `a_write_waits_for_room_that_another_volume_may_give_back` in `crates/meta/src/volume/tests/room.rs`, and `testing/regressions/test_random_filling.py`.
