# One volume's writer can fill every drive, and root in a container can pose as a supervisor

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A client that may write one volume can store chunks that no file names, and no quota counts them. Root in a container that shares
the host's network can listen on a supervisor's address, and so answer `catena remount`. A server's credentials cannot be revoked.
[Security](../../docs/security.md) lists these.

**Cause.** Storage servers know nothing of quotas. The supervisor's address is an abstract socket, which any process in the network namespace may
take. Only clients' credentials are checked against the list of revoked ones.

**Fix.** Not yet attempted. Count each volume's bytes on the storage servers, reach the supervisor through the mount itself, and check servers'
credentials against the list too.

**Test.** `test_a_volumes_quota_limits_the_chunks_that_its_writer_can_store` in `testing/regressions/test_hostile_clients.py`;
`test_root_in_a_container_cannot_answer_for_a_supervisor` in `testing/regressions/test_hostile_users.py`. The servers' credentials have no test,
because there is no command to revoke them with.
