# A client that uses up a server's descriptors cannot be revoked

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A limited client opened idle connections until the server had no descriptor left. It was still served 20 s after its revocation,
and nothing was logged.

**Cause.** There is no limit on control connections. The server then cannot open the new `server.pem`, and drops the error.

**Fix.** Not yet attempted. Limit each credentials file to a part of the descriptors, and log a failure to read the file.

**Test.** `test_a_client_that_opens_all_the_connections_it_can_is_revoked` in `testing/regressions/test_hostile_clients.py`.
