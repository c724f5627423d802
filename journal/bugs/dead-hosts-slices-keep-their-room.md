# A dead host's slices keep their room

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host died while it wrote slices of 12 files. Another host's write to its own file later waited for 60 s, and gave `ENOSPC` with 162 MiB free.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** When room is short, meta frees that of expired owners, but not that of expired range leases (`meta/src/volume/room.rs`).

**Fix.** When room is short, the range leases of expired hosts no longer count as promised.

**Cost.** As for an owner, a host that returns after its lease may find no room for its slices.

**Test.** `test_the_room_of_a_dead_hosts_slices_comes_back` in `testing/regressions/test_room.py`.
