# An etcd member with an empty disk voted

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** One member had been down for a while. After a power cut another booted with an empty disk. The two elected the stale one, and all
that had been synced since it went down was gone.

**Found by.** An independent review of the control plane.

**Cause.** The installation left each member able to found the cluster for ever. With no data, it took its old identity and voted.
`ETCD_INITIAL_CLUSTER_STATE=existing` does not help, since the member then takes its identity from a peer.

**Fix.** The package adds a check to etcd's service, so existing installations get it too: a member with no log does not start, unless the operator
has created a file in `/run`, which allows one start. The lab already adds a wiped member again as a new one. If such a member is started by hand, the
servers [refuse the result](old-copy-of-etcd-was-served.md).
The first version let an empty member start if `ETCD_DATA_DIR` ended in a slash.

**Cost.** One more command when etcd is installed, and when a member is replaced.

**Test.** `test_the_service_of_etcd_starts_an_empty_member_only_when_allowed`, `test_an_empty_member_is_refused_however_its_directory_is_spelt` and `test_a_majority_with_an_empty_member_is_not_served` in
`testing/regressions/test_old_stores.py`.
