# One client can use up the servers' memory, and delay other clients

**Status:** partly fixed. **Kind:** security. **Area:** security.

**How it showed.** With 200,000 requests in flight, clients [cost the manager its term](manager-fell-behind-when-a-rack-died.md), and a single read-only client can send as many.
Two limited clients can block the writes of all other limited clients, or force failovers. A read-only client can delay each writer by 16 to 21 s.

**Found by.** Reading [the security guide](../../docs/security.md#what-a-hostile-client-can-still-do), which admits it.

**Cause.** Nothing limits one host's requests in flight: `manager/src/planner_queue.rs` only orders them. The other limits are shares for each credentials file, of a pool that all limited clients use.

**Fix.** The calls in progress of each limited credentials file draw on a budget of 256 MiB, and further ones are refused as busy. Each connection has seven of its own.

**Cost.** A semaphore for each such call. While the budget is used up, a host that has seven calls waiting cannot renew its leases.

**Still open.** Unlimited credentials have no such budget, and the delays and failovers remain.

**Test.** None for what is left, because exhausting a server's memory would harm the tests that run beside it.
`a_limited_clients_calls_in_progress_are_bounded_however_many_connections_it_has` in `crates/wire/src/tests/hostile.rs` covers the budget.
