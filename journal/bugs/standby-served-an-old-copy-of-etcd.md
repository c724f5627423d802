# A meta standby that outlived a power cut served an old copy of etcd

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd lost its last change in a power cut that also hit the meta leader, the hosts and the storage servers. The standby kept running, and had not read that change yet.
It led from the old copy while both [witnesses of the change](old-copy-of-etcd-was-served.md) were still down, and their chains were unproven.

**Cause.** A meta process asked the drives only before its first campaign.

**Fix.** A standby that has not been able to read its store for 3 s stops campaigning, and asks again as a new process does. A running leader ends that wait at once.
An etcd that goes back in time within 3 s, which is less than any reboot takes, is still found only after the standby has begun to lead.

**Cost.** If etcd is unreachable for 3 s and the leader dies too, the standby needs a manager before it campaigns, and waits up to a second more if a storage server is down.

**Test.** `test_a_standby_that_has_outlived_the_power_cut_waits_for_the_witnesses_too` in `testing/regressions/test_old_stores.py`.
