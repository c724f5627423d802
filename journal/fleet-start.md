# Starting 3,000 clients at once

**Summary.** In one of two runs of `catena-test fleet` at 01a14f72, the clients had not connected after ten minutes, and the manager handed over with no fault.
There were four loops in which overload made more load, and one fault of the harness. Clients now get a compact table from a copy with its own lock,
on threads that no server shares, and callers back off when a server sheds them. All now connect in 6 to 8 s, but [later phases of the run have become worse](#the-rest-of-the-run-is-worse).

| Three alternating runs on a quiet machine of 32 cores | 01a14f72 | 013ed445 |
|---|---|---|
| All clients connected, s | 44.0, 33.1, 31.3 | 8.1, 6.5, 6.0 |
| Sent by the manager, MiB | 5,813, 5,813, 5,547 | 1,234, 1,225, 1,233 |
| Handovers | 0, 0, 0 | 0, 0, 0 |
| Servers ready, s (slower, and not traced) | 13.0, 11.6, 12.0 | 14.6, 12.5, 13.5 |

The old failure did not recur in these runs. Each commit ran its own harness.

## How it was traced

The failure did not repeat at will, so we read the code for retries that cost a server more than the first try did, fixed what we found, and ran the `connect` phase again.
Each run had 240 servers of 12 drives and 3,000 clients, on 32 cores. Other builds and tests were running during these, so they rank the changes and are no benchmark.
Each row includes those above it. We did not build them in another order.

| Change | Connected after | Handovers | What the run showed |
|---|---|---|---|
| 01a14f72, on a quiet machine | 50 s, or never | 0, or 2 | 5.5 GiB sent |
| Compact table, shedding of pages, clients on their own threads, a session for each process of clients | Never: clients gave up after 30 s | 7 | With 15 servers on ten cores: 35,000 overflows of the listen queue in 3 s |
| More handshakes at once, and backoff | 17 s | 3 | 30% of the machine was idle, yet 2,200 users missed the leader |
| Clients' requests to the planner in batches | 24 s, on a busier machine | 4 | **No gain that we could see** |
| Pages encoded once, and 32 between other requests | 13 s, with half of the machine busy | 1 | The one handover came in the first burst of handshakes |
| A newcomer in a crowd is not stranded at once | See the summary | | |

## The causes

1. **Pages for callers that had gone.** All pages waited in one queue, and a call runs to its end even if its caller has given up. Once the queue was longer than a client's 15 s, every page was wasted, and every client asked again.
   This is from reading. A request that would wait over 5 s is now refused at once.
2. **Handshakes that never lasted long enough.** With 512 pending, a listener closed each after 250 ms. Its caller dialled again after 25 ms, and a silent connection began two handshakes a second.
   The limit is now a tenth of the descriptors, up to 4,096. Handshakes are still closed at 2,048 a second, so idle strangers lock others out no more easily. A caller that was shed backs off, up to 3 s.
3. **Check-ins behind pages.** Encoding 6,000 pages took the leader's four threads longer than the rate limit allowed, so the backlog formed in the scheduler, ahead of the check-ins.
4. **A handover moved the overload.** Users whose check-ins were late counted as stranded, the standby took over, and the whole crowd started again there.
5. **The harness.** Linux shares busy processors between sessions. Each node had one, and all the clients shared one. That probably throttled the start by accident, and hid the second cause in most runs.

## The table

| Form | Bytes for each chain | Why not |
|---|--:|---|
| A whole chain, encoded once (01a14f72) | 64 | One allocation for each chain in each client: 92 million |
| **Rows of members' numbers** | 14, with the members | |
| Immutable segments, one for each commit | Not built | Small segments would each repeat their members, and a new leader would send everything again |
| Storage servers hand out the table | Not built | Needless at 1 GiB. It may be needed for 12,500 clients |

## Wrong guesses

- We expected the compact table alone to fix the start. Together with the harness's fix it made the start fail every time, because clients reached the handshakes' limit sooner.
- Idle cores beside a slow leader looked like contention for the planner's lock. The profile showed the encoding of pages. The batches stayed, since they bound what a heartbeat can find ahead of it.
- Routine timers now fire together, four times a second. We did not measure that alone.

## The rest of the run is worse

We then ran all of `catena-test fleet`, alternately. **bb51fba1 failed three runs of three, and 01a14f72 one.** No run had a wrong byte, or evicted a healthy server.
The third run of bb51fba1 was short of processor time. It had seven handovers, and had not finished its first reads after 350 s, so it is not in the table.

| | 01a14f72 | bb51fba1 |
|---|---|---|
| Longest of the first reads, s | 0.3 to 0.4 | 3.3, 2.6 |
| Idle, cores | 14.3, 13.4, 14.3 | 13.0, 14.4 |
| Longest call when a rack dies, s | 2.9, 3.1, 2.9 | 4.0, 3.0 |
| That rack rebuilt, s | 48, 43, 52 | 29, 28 |
| Longest call when the manager dies, s | 0.3, 0.3, 0.8 | **15.6, 22.2** |
| Sent by the new manager, MiB | 27 to 106 | 1,938, 2,294 |
| Handovers | 0, 0, 0 | 2, 2 |

This has not been traced. There are three leads:

- The harness now gives the clients 60 shares of the processors in place of one, so they can starve the leaders. Running each harness with the other commit's servers would show that.
- A new leader numbers its members afresh, so every client needs a page at once, and even an unchanged table then goes through the rate limit.
- The manager's threads for clients have the same priority as those for heartbeats, and double the threads that share its processor time.
