# A meta standby that outlived a power cut served an old copy of etcd

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd lost its last change in a power cut that also hit the meta leader, the hosts and the storage servers. The standby kept running, and had not read that change yet.
It led from the old copy while both [witnesses of the change](old-copy-of-etcd-was-served.md) were still down, and their chains were unproven.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A meta process asked the drives only before its first campaign.

**A first fix** asked again after 3 s without an answer from etcd. It missed an etcd that restarted sooner, and a former leader that had not begun to stand by when the power failed.

**Fix.** etcd cannot restart without an election of its own, and each of its answers names its term. Just before a meta server would take over, it asks the drives, unless it has done so
or has seen a leader renew in etcd's present term. It then also waits for the running clients, as a new process does.

**Cost.** It is paid only if etcd's leader and the meta leader fail together. The standby then needs a manager.
On a busy lab, `mkdir` stalled for 1.5 s as before, for 2.0 s in place of 1.6 s if a storage server failed too, for 2.6 s in place of 1.5 s if two did, and for 4.7 s in place of 2.8 s if a host did.

**Test.** `test_a_standby_that_has_outlived_the_power_cut_waits_for_the_witnesses_too`, `test_a_standby_asks_the_witnesses_however_quickly_etcd_has_restarted` and
`test_a_leader_that_was_deposed_before_the_power_cut_asks_the_witnesses` in `testing/regressions/test_old_stores.py`.
