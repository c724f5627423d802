# One volume's writer can fill every drive, and a server's credentials cannot be revoked

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A client that may write one volume can store chunks that no file names, and no quota counts them.
A server's credentials cannot be revoked.
[Security](../../docs/security.md) lists these.

**Cause.** Storage servers know nothing of quotas. Only clients' credentials are checked against the list of revoked ones.

**Fix.** Not yet attempted. Count each volume's bytes on the storage servers, and check servers'
credentials against the list too.

**Test.** `test_a_volumes_quota_limits_the_chunks_that_its_writer_can_store` in `testing/regressions/test_hostile_clients.py`.
The servers' credentials have no test,
because there is no command to revoke them with.
