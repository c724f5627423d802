# A file that a cut-off host had open was deleted under it

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Another host replaced the file during a partition of 16 s. Reads through the old descriptor then gave `EIO`. If the file had unsynced writes, `syncfs` failed for good.

**Found by.** Tests of real programs beside faults, on a lab.

**Cause.** Meta took an expired session's hold when the file lost its last link, and never told the session.

**Fix.** The hold stays, and only a lease with unsynced writes is taken. Meta stores up to 4,096 of an expired session's files, so that a new leader keeps them too.

**Cost.** Meta cannot tell which of a dead host's files were open. Those that are deleted keep their space for up to an hour, until a call on their volume lacks room, or until the cluster has less free space than they take.

**Still open.** The file is still deleted, and gives `EIO`, if its room is needed meanwhile. So it is after a change of meta leader before the session has expired, or for a file beyond those 4,096.

**Test.** `test_a_file_that_a_cut_off_host_has_open_outlasts_its_replacement`, and `test_a_cut_off_hosts_open_file_outlasts_a_full_quota`, which is expected to fail, in `testing/regressions/test_silent_hosts.py`.
