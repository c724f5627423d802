# Telling a lossy link from a full one

**Summary.** The manager judged a suspect link only by [comparing its speed with its peers'](faulty-parts.md), and
exempted a link that was busy. So 30% packet loss between two servers sometimes stalled an overwrite for 7.1 s, and a
lossy link among saturated links was never taken out of service. Now each storage server reports how many TCP segments
it sent to each neighbour in the last two seconds, and how many of those were retransmissions. A link or path whose
share of retransmissions stands out from its peers' counts as faulty, however slow those peers are. With 30% loss
between two servers, the longest overwrite took 2.5 to 3.3 s in six runs on a busy machine. A lossy link among saturated
ones was taken out after 4.5 s on one machine and 12.5 s on ten (one run each), and no overwrite waited longer than
5.3 s.

## Why the lossy path was slow to be found

Our guess was that the [50 ms retransmission timeout](lost-segments.md) let probes through a lossy path quickly enough to look healthy. It was wrong.
The manager now logs each trial at the `debug` level. On an overloaded machine, that log showed the same thing three times in a row:

| Trial | The path's probe, MiB/s | Its controls, MiB/s | Outcome |
|---|---|---|---|
| First | 1.3 | 67 and 115 | Excused |
| Second | 1.9 | 95 and 85 | Excused |
| Third | 1.4 | 6.1 and 5.8 | Excused |

A part is excused if its link carries a quarter of the controls' rate. A busy processor slows the controls, until the job's ordinary reads
are enough for that. Each excuse cost four seconds: two for the trial, and two before the part could be suspected again. We also read the logs of three runs of the old
code, and in none did the verdict come from a trial. Each came when the loss happened to silence the connection for a second. Two of those runs stalled for 5.7 and 6.1 s.
That code did not log its trials, and the run of 7.1 s left no log, so we infer that they had the same cause.

## Options

| Option | Verdict |
|---|---|
| Never excuse a path for being busy | Not built. That excuse is what stopped [healthy pairs being parted](faulty-parts.md#what-full-links-did-to-the-first-version), and dropping it does nothing for a link among full ones |
| A fixed limit on the share of retransmissions | No. Healthy full links reached 34%, and one starved connection 84% |
| A fading average of that share | Not built. A lossy path sent about 30 segments a second, so the traffic from before the fault would dominate |
| **The share in the last two seconds, compared with peers** | Chosen. One rule covers both faults |

## The rule

`storage/src/retransmissions.rs` reads `TCP_INFO` on the connections that carry writes and probes between servers. `manager/src/planner/progress/losses.rs` compares the counts.

- A link's share is that with its median neighbour, so one bad neighbour does not count against it. It must be 20% or more, and three times that of the median link.
- A path's share must be 20% or more, and eight times that of all the other traffic at either end.
- A link that carries as much as one of the two servers that probe it is excused: it may simply be the only full one.
- The part's probes must be slow as well. Their eight new connections also even out one that a full queue has starved.
- Unless the controls were quick, which shows that the links have room, the loss must stand out for 2.5 s without a break.

We began with 15% and no least duration. On full links with short queues, a healthy link then stood out at the end of a trial (18% against 6%), and only the excuse for
carrying as much saved it. Replaying that run's counts at 20% gave 25 episodes in about a minute, the longest of 0.8 s. We then asked for 1.5 s. On virtual
machines a healthy link failed one trial (34% against 11%), short of that duration. A single burst stays in the reports for two seconds, so we now ask for more than that.

## Measurements

`testing/measure/partial-failures`, on a 32-core machine with a load average of 30 to 110. No call failed, and every byte was checked.

| Trial | Longest overwrite, s | Longest read, s | Named in the status, s |
|---|---|---|---|
| `lossy-path`, six runs | 3.1, 2.9, 2.5, 2.6, 3.3, 2.7 | 0.3 at most | 3.8 at most |
| `killed` | 2.0 | 0.3 | 2.1 |
| `lossy` | 3.8 | 0.3 | 4.0 |
| `lossy-sender` | 0.9 | 0.2 | 3.5 |
| `lossy-path` | 2.1 | 0.1 | 3.3 |
| `lossy-beside-dead` | 3.4 | 0.1 | 3.5 |
| `slow-link` | 3.5 | 0.1 | 3.6 |
| `cut-path` | 1.9 | 0.1 | 2.0 |
| `hung` | 2.6 | 0.2 | 2.8 |
| `hung-beside-dead` | 2.8 | 0.1 | 3.1 |
| `hung-replacement` | 1.9 | 0.1 | 4.8 |
| `slow-drive` | 2.1 | 0.1 | 2.7 |

For full links, twelve threads overwrote and synced 1 MiB beside a job that asked for more than the servers' links carry. One run each.

| Where | Links | Fault | Taken out after | Longest overwrite |
|---|---|---|---|---|
| Eight servers, as `testing/measure/full-links` starts them | 200 Mbit/s, queues of 20 ms | One loses 30% of what it sends | 4.5 s | 5.3 s |
| Eight servers on virtual machines * | 200 Mbit/s | The same | 12.5 s | 4.7 s |
| The same * | 80 Mbit/s | None, for 79 s | Nothing was | 29 s |

\* With the least duration at 1.5 s. Two trials passed the lossy link before a third failed it: in one its loss did not stand out at the end, and in the other it carried as much as its partners.

Nothing was taken out by `testing/measure/full-links` with [24 servers and 48 mounts](full-links.md). `testing/measure/outages saturated` on four cores changed no chain;
we shortened it to four minutes, and ran it with the least duration at 1.5 s.

The simulator has a bad link and a bad path among full links, one overloaded link, and all links overloaded. Its seeds catch three planted bugs: `LossIgnored`, `LossWithoutPeers` and `FullLinkBlamed`.

## Limits

- If the median link itself loses over 10% of its packets, a link that loses 30% does not stand out. For a path the same holds from about 4%. [A later rule](bugs/some-partial-faults-stall-without-limit.md) finds those, more slowly.
- On such a network the verdict can take several trials, and a link that is still lossy may pass enough of them to be readmitted.
- Loss of under 20% is judged by speed alone.
