# A meta leader with a narrow link to etcd kept its term, and changes stalled

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The leader's links to etcd were limited to 1 Mbit/s, and one host made 2 MB of changes. Another host's `mkdir` had not returned after 45 s, and the healthy standby did not take over.
With such a burst every 3 s, calls waited 8.7 s at 3 Mbit/s and 16.6 s at 2 Mbit/s (one run each), and under 2 s at 20 Mbit/s. Nothing is lost. The previous release does the same.

**Found by.** An outside tester of the metadata service.

**Cause.** Renewals are small and got through, and nothing watched the progress of a commit.

**Fix.** Once one batch has waited for 5 s while renewals kept succeeding, the leader pauses its renewals for 3 s (`meta/src/stalled_commits.rs`). A standby that is ready takes over, and otherwise the leader keeps its term.
Renewals and batches share etcd's log, so a slow etcd does not look like that. With no standby, the batch [gets through in the end](meta-loads-slowly-over-a-narrow-link.md).

At first the leader resigned if the manager listed a standby. But the manager also lists one that is still loading, or has just died. The volume then had no leader until the old one had loaded it again, over the narrow link.
Next it refused check-ins, so that a standby would [bid for its term](../cut-off-leaders.md). But it had to read the bid over that link, and the other host waited for 5 to 25 s in 16 runs.

**Cost.** One failover, after which clients send their unanswered changes again. With no standby, calls that change nothing wait for the pause too, once for each such batch.

**Test.** `test_a_standby_takes_over_from_a_leader_whose_link_to_etcd_is_too_narrow_for_its_changes` in `testing/regressions/test_stuck_leaders.py`.
