# A meta leader with a narrow link to etcd kept its term, and changes stalled

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The leader's links to etcd were limited to 1 Mbit/s, and one host made 2 MB of changes. Another host's `mkdir` had not returned after 45 s, and the healthy standby did not take over.
With such a burst every 3 s, calls waited 8.7 s at 3 Mbit/s and 16.6 s at 2 Mbit/s (one run each), and under 2 s at 20 Mbit/s. Nothing is lost. The previous release does the same.

**Found by.** An outside tester of the metadata service.

**Cause.** Renewals are small and got through, and nothing watched the progress of a commit.

**Fix.** A leader gives way to a standby once one batch has waited for 5 s while its renewals kept succeeding (`meta/src/stalled_commits.rs`). Renewals and batches share etcd's log, so a slow etcd does not look like that.
The standby's link may be no better, so a server gives way at most every 20 s.

**Cost.** One failover, after which clients send their unanswered changes again.

**Test.** `test_a_standby_takes_over_from_a_leader_whose_link_to_etcd_is_too_narrow_for_its_changes` in `testing/regressions/test_stuck_leaders.py`.
