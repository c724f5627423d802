# A limited client filled a server's memory with errors and unread replies

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** In tests, meta kept the error of every call of a guest that never said that its calls were over. A server also kept 400 MB of
replies for one connection that did not read them. Each connection could have had 1,024 replies of up to 32 MiB.

**Found by.** Not recorded.

**Cause.** Both were limited only by the client's good behaviour.

**Fix.** Meta keeps the last 64 errors of a guest's session, whose calls change nothing. A connection with limited credentials may have 256 KiB of unsent
replies. Further replies draw on a budget for its credentials file, and if that is used up, the server closes the connection.

**Cost.** If the hosts that share a limited credentials file have over 256 MiB of large replies on their way from one server, some must connect again
and repeat their calls.

**Test.** `a_guest_cannot_fill_metas_memory_with_the_errors_of_calls_that_it_never_acknowledges` in `crates/meta/src/volume/tests/access.rs`.
`a_limited_client_that_reads_no_replies_loses_its_connection_and_gets_its_budget_back` in `crates/wire/src/tests/hostile.rs`.
