# A client that uses up a server's descriptors cannot be revoked

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A limited client opened idle connections until the server had no descriptor left. It was still served 20 s after its revocation,
and nothing was logged.

**Found by.** An independent review of security.

**Cause.** There is no limit on control connections. The server then cannot open the new `server.pem`, and drops the error.

**Fix.** Clients' control connections may take three quarters of a server's descriptors, or one eighth on a storage server. Limited credentials may take
three quarters of that, and one file as many as are still free. Further connections are refused with a reason. The lanes of limited credentials that have
a thread are bounded by the descriptors too. A failure to read the credentials file is logged.

**Cost.** With the packaged limit of 524,288 descriptors, a meta server accepts 172,032 connections with one limited credentials file.

**Test.** `test_a_client_that_opens_all_the_connections_it_can_is_revoked` in `testing/regressions/test_hostile_clients.py`.
