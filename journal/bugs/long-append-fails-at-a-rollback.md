# A long append gives `EIO` when release 0.2.0's meta takes over

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host of this release appended records of 17 MiB while the meta leader, of this release too, was stopped or killed. The standby ran 0.2.0. In 5 of 12 such failovers the append gave `EIO`, and so did the descriptor's later writes and its `close`.
The Python package said that the file had gone to another host, although no other used it. No record that had returned was lost. Between servers of one release, 48 failovers gave no error.
The guide's order allows this mix on a server that also has a mount, because installing the package moves the mount.

**Found by.** Tests of upgrades and restores, on a lab.

**Cause.** By reading: 0.2.0's meta takes back no pending record of over 16 MiB (`meta/src/volume/appends.rs`), so the client counts its writes to the file as dropped.

**Fix.** This release [does not talk to 0.2.0](../oldest-release.md), and the meta of 0.3.0 takes long records back.

**Test.** `test_a_long_append_outlasts_a_handover_to_the_previous_releases_meta` in `testing/regressions/test_two_releases.py`.
