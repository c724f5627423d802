# A long append gives `EIO` when release 0.2.0's meta takes over

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host of this release appended records of 17 MiB while the meta leader, of this release too, was stopped or killed. The standby ran 0.2.0. In 5 of 12 such failovers the append gave `EIO`, and so did the descriptor's later writes and its `close`.
The Python package said that the file had gone to another host, although no other used it. No record that had returned was lost. Between servers of one release, 48 failovers gave no error.
The guide's order allows this mix on a server that also has a mount, because installing the package moves the mount.

**Found by.** Tests of upgrades and restores, on a lab.

**Cause.** By reading: 0.2.0's meta takes back no pending record of over 16 MiB (`meta/src/volume/appends.rs`), so the client counts its writes to the file as dropped.

**Fix.** None has been built. The caller is still waiting, so the client could treat this as it does a refusal of the first request: a mount then appends in steps. Or take long records only from level 6.

**Test.** `test_a_long_append_outlasts_a_handover_to_the_previous_releases_meta` in `testing/regressions/test_two_releases.py` is expected to fail. It needs `CATENA_PREVIOUS_BINARY`.
