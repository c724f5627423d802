# With one etcd member left, the guide discarded it for a backup

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** When two members had lost their disks, the only documented way back was the last backup, although the third member had everything.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** etcd can be rebuilt from one member, but a member that was behind [would have been served](old-copy-of-etcd-was-served.md) without a
warning.

**Fix.** Such a member is now refused, and the guide has the procedure.

**Test.** `test_etcd_is_recovered_from_one_member_only_if_that_member_is_current` in `testing/regressions/test_old_stores.py`.
