# A file that a cut-off host had open was deleted under it

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Another host replaced the file during a partition of 16 s. Reads through the old descriptor then gave `EIO`. If the file had unsynced writes, `syncfs` failed for good.

**Found by.** Tests of real programs beside faults, on a lab.

**Cause.** Meta took an expired session's hold when the file lost its last link, and never told the session.

**Fix.** The hold stays, and only a lease with unsynced writes is taken. The file is [kept even if its room is needed](../silent-hosts.md), until the host returns, its session ends after an hour, or an operator runs `catena forget --host`.
A new leader that lacks a complete list of the session's files keeps every deleted file that is older than its own term.

**Cost.** Meta cannot tell which of a dead host's files were open. Those that are deleted keep their space and their quota for up to an hour. `catena status` says how much each silent host keeps.

**Test.** `test_a_file_that_a_cut_off_host_has_open_outlasts_its_replacement`, `test_a_cut_off_hosts_open_file_outlasts_a_full_quota`, `test_an_open_file_is_kept_although_a_new_leader_has_no_list_of_the_hosts_files`
and `test_a_forgotten_host_that_returns_gets_errors_and_no_wrong_bytes` in `testing/regressions/test_silent_hosts.py`.
