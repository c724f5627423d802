# One client can use up the servers' memory, and delay other clients

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** With 200,000 requests in flight, clients [cost the manager its term](manager-fell-behind-when-a-rack-died.md), and a single read-only client can send as many.
Two limited clients can block the writes of all other limited clients, or force failovers. A read-only client can delay each writer by 16 to 21 s.

**Found by.** Reading [the security guide](../../docs/security.md#what-a-hostile-client-can-still-do), which admits it.

**Cause.** Nothing limits one host's requests in flight: `manager/src/planner_queue.rs` only orders them. The other limits are shares for each credentials file, of a pool that all limited clients use.

**Fix.** None has been built. Cap the requests for each credentials file and address, and stop reading a socket at the cap.

**Test.** None yet, because a server's use of memory has no stated bound to check, and exhausting it would harm the tests that run beside it.
