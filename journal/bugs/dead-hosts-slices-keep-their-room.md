# A dead host's slices keep their room

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host died while it wrote slices of 12 files. Another host's write to its own file later waited for 60 s, and gave `ENOSPC` with 162 MiB free.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** When room is short, meta frees that of expired owners, but not that of expired range leases (`meta/src/volume/room.rs`).

**Fix.** None has been built. Release those too.

**Test.** `test_the_room_of_a_dead_hosts_slices_comes_back` in `testing/regressions/test_room.py` is expected to fail, though not in every run.
