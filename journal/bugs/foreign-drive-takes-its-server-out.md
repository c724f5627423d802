# Adding another cluster's drive takes the server out of service

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A cluster was made again with the same credentials and names. `catena drive add` accepted a drive of the earlier one. The server got no more leases, and `drive remove` failed.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** `check_ours` in `storage/src/bays.rs` compares only the server's name, and the manager refuses a whole heartbeat for one foreign drive.

**Fix.** A running server refuses a drive whose lineage is not that of its last grant.

**Cost.** None.

**Test.** `test_adding_a_drive_of_an_earlier_cluster_leaves_its_server_in_service` in `testing/regressions/test_recovery_commands.py`.
