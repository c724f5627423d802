# A checkpoint's tail at full size

**Summary.** With 3,000 hosts, the last ranks of a checkpoint waited for the few slowest machines, while second copies and demotions added a third to everyone's load.
The manager now compares the servers' queues. Hosts send no second copy while most servers have one, and then send one for each chunk that is left at an overloaded server.
A checkpoint now takes [half as long as in 0.4.0](time-at-full-size.md#in-050), together with the other changes since.

## The question

With 3,000 mounts and 240 servers, a checkpoint [took 2.6 times as long as plain TCP](time-at-full-size.md), and half of that was spent waiting for the last ranks' `fsync`.
What do those ranks wait for, and what ends the wait? And does meta, whose freezes were mended under a simulated crowd, now hold with real mounts?
One machine cannot say: there all servers share one memory bus, no packet is lost, and no machine is slower than another.

## The trace

A trial build of `59ebed6e`, commit `e8b5ba45`, noted each step of each chunk's write, on the host and on all three members, and had switches that could be changed between checkpoints.
These are mean seconds in one checkpoint of 4 MiB for each rank, which took 19.1 s.

| Step | All chunks | The last 5% |
|---|--:|--:|
| The host opens a lane | 0.17 | 0.30 |
| It waits for the head's permit for its link | 0.63 | 2.89 |
| The head receives it | 0.80 | 0.89 |
| To the middle: the permit, a lane and the transfer | 2.22 | 5.54 |
| To the tail, likewise | 2.33 | 2.49 |
| Each drive writes and syncs it | 0.02 to 0.08 | 0.04 |
| Commit and acknowledgement | 0.09 | 0.03 |

So it is all the network's queues, and none of it the drives'. Three things made them longer than they had to be.

- **The slowest machines had the same share of chunks as the others.** In one run, one machine of 24 was in the chains of 148 of the last 150 chunks. Plain TCP has that tail too.
- **Hosts sent 855 to 1,042 second copies of 3,000 chunks, and sent 660 to 830 again through another member.** A host with one chunk in flight has no other write to compare it with, and its pings are lost in the same queues.
- **The manager demoted 470 paths and 44 links while the corpus and three checkpoints were written.** The paths had failed to connect for 2 s. Each verdict restarts its chains' writes, at the back of the queue, and 21 GiB were copied afterwards.

## What was tried

Seconds until half of the ranks, 90% of them and the last had saved 4 MiB. Each figure is one run. The two sets of machines differ, so compare only within a set.

| First set | Half | 90% | Last |
|---|--:|--:|--:|
| Plain TCP, three runs | 3.7 to 4.3 | 7.0 to 8.9 | 11.6, 13.8, 20.5 |
| `59ebed6e` | 8.1, 8.3 | 14.9, 14.4 | 24.5, 19.1 |
| Without the servers' permits | 13.6 | 18.7 | 25.0 |
| Without second copies, trials or demotions | 5.9 | 10.4 | 15.9 |
| Without any of those | 8.6 | 13.1 | 16.5 |

| Second set | Half | 90% | Last |
|---|--:|--:|--:|
| Plain TCP | 5.3 | 11.9 | 20.3 |
| As `59ebed6e` | 9.3 | 15.7 | 20.1 |
| No second copies while saturated, and fewer demotions | 10.7, 10.0 | 20.3, 17.0 | 33.3, 26.6 |
| **That, and second copies from overloaded servers** | 7.7, 9.1 | 11.0, 13.2 | 14.0, 16.6 |
| That, with two permits for each link and not four | 7.7 | 10.8 | 13.5 |

**Holding copies back is no gain by itself.** The second set grew slower as the runs went on, but that row is also worse than the runs on either side of it: the old hedges did rescue some chunks from slow machines.
The gain is in sending the copies at the right time, to the right servers. About 1,000 go out within a second of the median queue's end, and the checkpoint ends four to six seconds later.

**Wrong guesses.** We suspected the permits, since most of a chunk's time is spent waiting for one. Without them, handshakes and heartbeats drown, and hosts take 1,600 healthy servers' silence for failure.
We also expected a limit on demotions to matter more than it does. The second set had few anyway: 27 in the one checkpoint without the limit, and about 19 in each with it. Its own gain in time was not isolated.
One machine's disk stalled there, and 222 drives were demoted in one run, so the limit now covers drives too.

## The design

| Option | Verdict |
|---|---|
| Each host judges by its own writes | That was the old design. It works for a host with dozens of chunks in flight, and not for the last chunks of a checkpoint |
| A host asks the other chain's servers whether they are idle | Not built. It takes three handshakes for each try, from every host, in the worst seconds |
| A head refuses a write while its queue is long | Not built. It does not know its successors' queues, and the bytes are already on their way |
| **Servers report their queues, and the manager compares them** | Chosen. The heartbeats and the hosts' requests for the table exist anyway |

A server counts the large writes that have waited 250 ms for its link, and only while its heartbeats are slow, so that one slow host cannot make it look busy.
The cluster is saturated while the median count is two or more. A server is overloaded at twice the median plus four. Hosts ask about once a second, so a write with no peers is not hedged until advice has arrived that is 600 ms newer than the write.

New chunks avoid overloaded servers within a file's first 64 GiB. Beyond that the stripe is kept, since each exception adds to the layout.

**Costs.** While the cluster is saturated, a new chunk on a dead server waits 2 s for the eviction, and a write over a host's own bad link waits 5 s, and not 1 s, before it tries another member.
While over a sixteenth of the servers are congested, a faulty part beyond the first 24 drives, 2 links or 8 paths keeps its chains for 10 s. New chunks avoid such drives and links at once, but overwrites wait.
Without a manager there is no advice, and hosts judge by their own writes.

**Tests.** `manager/src/planner/tests/bursts.rs` and `chunk-client/tests/faults/placement.rs` check the advice and what clients make of it. Only the runs at full size show a chunk being moved.
