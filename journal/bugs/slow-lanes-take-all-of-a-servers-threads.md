# One read-only client takes all of a storage server's threads

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A client with limited credentials opened thousands of lanes, and sent one byte on each. All other clients' reads and writes on that
server hung.

**Found by.** An independent review of security.

**Cause.** A lane gets a thread at its first byte, but the thread is counted against the client's share only once the request's header has arrived.

**Fix.** Lanes with limited credentials have a pool of threads of their own. One credentials file may hold as many of those as are still free, counted
from the moment at which a thread takes the lane. Its further requests are not refused: they wait, without a thread, for one of the file's threads.

**Cost.** A storage server may start 4,352 more threads. Idle lanes with limited credentials may take an eighth of its descriptors, in place of a half.

**Test.** `test_a_client_that_sends_one_byte_on_each_lane_leaves_threads_for_others` in `testing/regressions/test_hostile_clients.py`.
`a_limited_client_that_has_its_share_of_threads_waits_and_holds_up_nobody_else` in `crates/wire/src/tests/lanes.rs`.
