# A restarted meta server did not stand by while chains were unproven

**Status:** fixed. **Kind:** hang. **Area:** metadata and backups.

**How it showed.** The storage servers lost power and two did not return, while meta kept running. Its standby was restarted. When the leader then died,
every call on the volume waited for `catena trust`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A new meta process waited for [the witnesses of the last change](old-copy-of-etcd-was-served.md) even beside a running leader, which had checked the store already.

**Fix.** The wait ends when the process sees a leader renew its lease. With no leader running it still waits, because nothing then shows that the store is current.

**Test.** `test_a_meta_server_that_starts_beside_a_leader_can_take_over_while_chains_are_unproven` in `testing/regressions/test_old_stores.py`.
