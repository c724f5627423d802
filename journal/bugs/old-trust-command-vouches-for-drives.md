# An older release's `catena trust` made a cluster serve old bytes

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A file was overwritten and synced. Two of its servers were lost, and the third had lost the write. The operator's machine still had release 01a14f72.
After its `catena trust --accept-data-loss`, the file gave its old bytes with no error. Its `catena status` also said healthy where data had been lost.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** That command sends `Admin::Trust`, which since protocol 9 vouches for the drives, and the manager accepted protocol 8.

**Fix.** Servers speak protocols 9 and 10, and refuse an older command in the handshake, before it can change anything.

**Test.** `test_an_operators_command_from_before_files_could_be_in_doubt_is_refused` in `testing/regressions/test_rights.py`.
