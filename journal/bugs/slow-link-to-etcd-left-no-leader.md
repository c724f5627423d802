# A slow link from a leader to etcd left no leader

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** The round trip from the leader to etcd rose to 0.8 s. Every call waited for as long as that lasted, although the standby was
healthy.

**Found by.** An independent review of the control plane.

**Cause.** Each answer came after the validity that it would have given had ended. But any answer let the leader go on renewing, so the standby never
saw a silence.

**Fix.** Only an answer within 0.6 s counts. Without one the leader stops renewing, and the standby takes over.

**Cost.** If every candidate is 0.6 to 0.7 s from etcd, none leads. Before, one was valid for part of the time.

**Test.** `test_a_standby_takes_over_from_a_leader_whose_link_to_etcd_is_slow` in `testing/regressions/test_stuck_leaders.py`.
