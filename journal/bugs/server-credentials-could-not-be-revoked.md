# A server's credentials could not be revoked

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** `catena credentials revoke` took the ID of a `server.pem`, and the servers went on serving whoever had a copy.
The only remedy was to replace the authority, on every machine at once.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** Only clients and admins were checked against the list of revoked IDs, and only by the end that had accepted the connection.

**Fix.** Both ends check every peer, in the handshake and once a second afterwards. Every credentials file that is issued has the list,
so a host whose file has been renewed also refuses a listener with the revoked key.

**Cost.** Revoking the `server.pem` that is in use splits the servers until all have the new one. [Renewing first](../../docs/security.md#expiry-and-revocation) avoids that.
Each control connection that a node has opened now has a timer.

**Test.** `crates/wire/src/tests/revocation.rs`, and `test_revoked_server_credentials_are_refused_and_the_cluster_goes_on` in `testing/regressions/test_hostile_clients.py`.
