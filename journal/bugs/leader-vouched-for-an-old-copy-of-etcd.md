# A meta leader that outlived a power cut made its standby trust an old copy of etcd

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd lost its last change in a power cut, which both meta servers outlived. The standby had not read that change yet. The leader went on renewing, and then died.
The standby led from the old copy until the drives had answered it.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A standby [need not ask the witnesses](standby-served-an-old-copy-of-etcd.md) if it has seen a leader renew. But a renewal checked only the term, so the leader would have noticed the loss only at its next commit.

**Fix.** A renewal also checks that etcd has every batch that it has confirmed to this leader. If not, the leader is deposed, and neither server has seen a renewal since the restart.

**Test.** `test_a_leader_that_outlives_the_power_cut_does_not_vouch_for_the_old_copy` in `testing/regressions/test_old_stores.py`.
