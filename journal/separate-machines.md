# Separate machines: power cuts, outages, saturation and another kernel

One machine cannot lose power, and has only one kernel. These runs were on VMs of 2 to 8 cores.

## Power cuts

Five servers of two drives, with three etcd members, two managers and two metas among them, and a sixth machine with the mount.
`scripts/ledger write` wrote checkpoints, appends and overwrites for 85 s. Power went, with all unsynced writes, from one server, then from two
(taking etcd's quorum and both managers), then twice from all five. `scripts/ledger check` then read everything through a new mount.

| | Acknowledged | Checkpoints | Lost or wrong | Errors | Stalls, s (power was off for 5, 6, 4 and 4) |
|---|---|---|---|---|---|
| `7db6e96` | 5,272 | 5.5 GiB | 0 | 0 | 2.2, 8.2, 5.3, 5.9 |
| `aa73ae9`, with small writes in the drive's log | 4,667 | 4.8 GiB | 0 | 0 | 2.1, 8.6, 6.3, 6.5 |

## Outages

`scripts/outages CATENA DIR CASE`, at `34d5b07`. With a server frozen, the longest read of clean chunks took 63-64 ms in three runs. A minute with both
managers frozen, or two etcd members, stalled calls for that minute; none failed, and no chain changed.

## A saturated processor

Ten minutes of the main job beside four spinning processes for each core. No chain should change.

| | Outcome | Change |
|---|---|---|
| `7db6e96` | Four false cuts between servers, in the first seconds | The network thread answers probes; mail is read before silence is counted; 1.3 s of silence, not 0.7 |
| `34d5b07` | Passed, but the test was weaker: its spinners shared one session, and so one share of the scheduler | Each spinner has a session again |
| `aa73ae9` | One server lost its lease, after 2.1 s in which its heartbeat did not get through | The heartbeat and the control connections' threads run at a higher priority, where privileges allow |
| With that | No lease lost and no false cut. But one healthy drive was demoted as slow in the first seconds, and returned, so the test still fails | [A probe is excused its wait for a processor](slow-disks.md#a-starved-server). Meta's threads, and those that urgent ones start, are back at the usual priority |
| With that, under `taskset -c 28-31` on a shared machine at a load of 90 to 220 | Passed in one run: no chain changed. Drives were in doubt 358 times | |

## Chaos, and Linux 7.3

| `catena lab chaos` | Kernel | Faults | Calls | Violations |
|---|---|---|---|---|
| `7db6e96`, one lab, stopped after 69 minutes | 6.18 | 421 | not totalled | 0 |
| `aa73ae9`, single faults of servers and leaders; longest call 2.18 s | 6.18 | 88 | 1.35 M | 0 |
| `aa73ae9`, all faults | 6.18 | 99 | 1.26 M | 0 |
| `aa73ae9`, all faults, four labs | 7.3 | 386 | 5.13 M | **17** |
| With `stat` held back during a truncate, same seeds, four rounds of five | 6.18 | 82 | 0.96 M | 0 |
| The same, four labs | 7.3 | 298 | 4.00 M | **2** |

All 19 were a `stat` that gave an out-of-date size. No bytes were wrong. The cause, and its fix, are in [the size that the kernel remembers](remembered-size.md).
