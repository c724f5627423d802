# Starting 3,000 clients at once

**Summary.** In one of two runs of `catena-test fleet` at 01a14f72, the clients had not connected after ten minutes, and the manager handed over with no fault.
There were four loops in which overload made more load, and one fault of the harness. Clients now get a compact table from a copy with its own lock,
on threads that no server shares, and callers back off when a server sheds them. All now connect in 5 to 8 s. That first [made later phases worse](#the-rest-of-the-run-is-worse), because [a late manager was given more work](#a-late-manager-was-given-more-work).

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

We had three leads:

- The harness now gives the clients 60 shares of the processors in place of one, so they can starve the leaders. Running each harness with the other commit's servers would show that.
- A new leader numbers its members afresh, so every client needs a page at once, and even an unchanged table then goes through the rate limit.
- The manager's threads for clients have the same priority as those for heartbeats, and double the threads that share its processor time.

## A late manager was given more work

The manager needs 1.3 cores when the fleet is idle. In every bad phase the machine was full, and the manager got 0.6 to 0.8. Linux shares processors between sessions first, so its threads' priority counted for nothing.
Changed chains explain only a tenth of the 2 GiB. The causes below come from those figures and from reading. We did not reproduce each alone, and found no wrong answer.

| Once the manager was late | Now |
|---|---|
| Its session had the share of one storage server | The manager, meta and the lab's etcd raise their own session's share. Threads for clients yield to those for heartbeats |
| Late servers were to be avoided, so every client got up to 26 KB of identifiers each second, outside the rate limit | A byte for each drive, within the limit |
| A new leader sent each client all members, and even an empty page queued | Members come only with a page that they shorten. Small pages skip the queue |
| Each stuck client asked for its chain 13 times a second | The manager holds the request for 400 ms, or until the chain changes |
| Servers sent a loading standby 8,000 heartbeats a second | It holds a repeated heartbeat for 200 ms, or until it leads |
| Clients dialled a dead leader four times as often as they called a live one | The same interval for both |
| Late check-ins caused a handover | A leader that finds itself overloaded holds out for 5 ms for each user, up to 20 s |

One run with all of these, on the quiet machine, passed with no handover. The longest call took 0.4 s in the first reads, 2.8 s when the rack died, and 1.6 s when the manager did. The new leader sent 159 MiB.
We did not measure the changes apart, so the session's share alone may explain most of that.

Afterwards, commits were limited to 256 chains while a rack's servers are being declared dead. That was not measured at full size.

## Idle nodes

In that run the idle fleet used 15 cores: 6.5 in threads for connections, 2.9 in the drives' ticks, 1.9 in maintenance and scrubbing, and 1.2 for heartbeats. The target is 6.

- A drive with no work and ample space ticks once a second, and not 20 times.
- Connections are told of a revocation, where each polled for one.
- A poll of meta no longer draws a ping, and a process's check-ins share their wake-ups.
- A client no longer walks its open files while nothing is read.

**The whole idle fleet was not measured again.** Heartbeats and polls keep their rates, because a failover's time depends on them.

## Three full runs

At d31c937e, on a quiet machine of 32 cores, `catena-test fleet` passed three times of three, with no handover and no wrong byte.

| | Runs | Target |
|---|---|---|
| All clients connected, s | 3.8, 3.7, 3.7 | 15 |
| Idle, cores | 7.6, 7.1, 7.7 | 6, missed |
| Longest call when a server dies, s | 1.8, 2.2, 1.9 | 3 |
| When a rack dies, s | 2.2, 2.3, 2.4 | 3 |
| When the manager dies, s | 2.0, 0.5, 1.9 | 3. It was 0.3 to 0.8 at 01a14f72 |
