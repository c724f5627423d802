# One read-only client takes all of a storage server's threads

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A client with limited credentials opened thousands of lanes, and sent one byte on each. All other clients' reads and writes on that
server hung.

**Cause.** A lane gets a thread at its first byte, but the thread is counted against the client's share only once the request's header has arrived.

**Fix.** Not yet attempted. Count the thread from the moment that it takes the lane.

**Test.** `test_a_client_that_sends_one_byte_on_each_lane_leaves_threads_for_others` in `testing/regressions/test_hostile_clients.py`.
