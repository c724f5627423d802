# Separate machines: power cuts, outages, saturation and another kernel

**Summary.** Tests on one machine cannot cut the power or try another kernel, so these ran on separate VMs. Through
repeated power cuts, some of them to every server at once, no acknowledged write was lost in runs of 490,000 to 720,000
checked calls each. The runs did find three bugs. Two hosts could hold one `flock`, in 74 of 10,551 rounds of a targeted
test and in none after the fix. Losing the machine with the manager's leader stalled calls for up to 4.0 s
([since fixed](one-machine.md)), and on Linux 7.3 `stat` could return an old size ([also fixed](remembered-size.md)).
The entry also covers long outages, and false evictions when the processors are saturated.

One machine cannot lose power, and has only one kernel. These runs were on VMs of 2 to 8 cores.

## Power cuts

Five servers of two drives, with three etcd members, two managers and two metas among them, and a sixth machine with the mount.
`testing/measure/ledger write` wrote checkpoints, appends and overwrites for 85 s. Power went, with all unsynced writes, from one server, then from two
(taking etcd's quorum and both managers), then twice from all five. `testing/measure/ledger check` then read everything through a new mount.

| | Acknowledged | Checkpoints | Lost or wrong | Errors | Stalls, s (power was off for 5, 6, 4 and 4) |
|---|---|---|---|---|---|
| `7db6e96` | 5,272 | 5.5 GiB | 0 | 0 | 2.2, 8.2, 5.3, 5.9 |
| `aa73ae9`, with small writes in the drive's log | 4,667 | 4.8 GiB | 0 | 0 | 2.1, 8.6, 6.3, 6.5 |

## Every promise, checked from outside

The ledger predates two changes that a power cut could expose: one copy of new data goes through the page cache, and shared appends return before
they are durable. So a tester who had read none of the system ran [`catena-test record-remote`](../testing/promises.md#on-separate-machines) on eight VMs with Linux 7.3.
Six of 2 cores were storage servers with two drives, and three of those also ran etcd, a manager and a meta. Two of 8 cores each ran a witness:
three mounts, three Python processes, nine workloads and the main job. The servers were 55 to 100% busy, so stalls here are not the best case.

    catena-test record-remote DIR --managers ... --credentials client.pem --python PYTHON --gibps 0.03 --seconds N

| Plan | Faults |
|---|---|
| Power, 135 s | Nine cuts of 1 to 4 s: twice one server, twice two, once three, and four times all six, one of those 7 s after they had restarted |
| Everything, 185 s | Three servers' clocks a day back and the hosts' a day forward; a disk at 30 operations a second, then all at 300; two partitions, one of them one way; five cuts, three to all six, and three during a slow disk or a partition; a server destroyed, and replaced by an empty one |
| One at a time, 165 s, with `--stall-seconds 3` | Seven cuts, four freezes, a partition and a clock jump, each to one whole machine |

| Commit | Plan | Calls | Lost, wrong or failed | Witnesses that saw a lock held twice | Longest call |
|---|---|--:|--:|--:|---|
| `a6dc991` | Power | 492,199 | 0 | **1** | 7.5 s; **3.9 s** for one machine |
| `a6dc991` | Everything | 671,044 | 0 | **2** | 16.8 s |
| `a6dc991` | One at a time | 718,577 | 0 | **1** | **4.0 s** |
| `432c58e` | Power | 528,514 | 0 | 0 | 7.2 s |
| `432c58e` | Everything | 678,568 | 0 | 0 | 16.1 s |

**Two hosts held one `flock`.** It first showed about five seconds after power came back, but the power was innocent: the next time it came before any fault.
In the three histories that we traced, the holder had closed the locked file, reopened it and locked it again 12 to 19 ms later. Sixteen processes that did only that,
while a second mount tried the lock, showed it on one machine in 8 s:

| Rounds in which both held the lock | `a6dc991` | `432c58e` |
|---|--:|--:|
| `flock`: close, reopen, lock | 74 of 10,551 | 0 of 12,840 |
| The same, unlocking before the close | 26 of 6,643 | 0 of 9,827 |
| Open-file-description locks | 37 of 8,672 | 0 of 12,197 |
| `flock`, reopening before the close | 0 of 10,074 | 0 of 12,927 |
| `fcntl` locks | 0 of 7,216 | 0 of 12,319 |

The last two rows gave the cause away. The kernel names these holders by the address of the open file, which the next `open` reuses, and the old
file's unlock overtook the new lock. With the fix, 138,629 more rounds, with 64 processes or a starved mount, gave none. Chaos on one machine had never caught it, and did not at
`a6dc991` either: `--python PYTHON --seconds 240 --seed 9001` and `--overlap 1 --seconds 120 --seed 9101` passed, with stalls judged (1,610,512 calls, 55 faults). The first passed again at `432c58e` (1,096,336 calls, 41 faults).

**Two waits in a row; [since fixed](one-machine.md).** A lab hits one process, and a machine takes several with it. Each of the four times that the one machine hit held the managers' leader,
the longest call took 3.8 to 4.0 s, where 3 are promised. The logs show why: the next leader is elected, and only then begins the 2.1 s of silence after which the storage
server on the same machine counts as dead. Other faults of one machine cost 2.6 s at most. The power plan passed at `432c58e` only because its cuts of one machine missed the leader;
the third plan was not run again.

## Outages

`testing/measure/outages CATENA DIR CASE`, at `34d5b07`. With a server frozen, the longest read of clean chunks took 63-64 ms in three runs. A minute with both
managers frozen, or two etcd members, stalled calls for that minute; none failed, and no chain changed. Again at `32a3ac5`, on a busy machine: 70 ms, and the same.

## A saturated processor

Ten minutes of the main job beside four spinning processes for each core. No chain should change.

| | Outcome | Change |
|---|---|---|
| `7db6e96` | Four false cuts between servers, in the first seconds | The network thread answers probes; mail is read before silence is counted; 1.3 s of silence, not 0.7 |
| `34d5b07` | Passed, but the test was weaker: its spinners shared one session, and so one share of the scheduler | Each spinner has a session again |
| `aa73ae9` | One server lost its lease, after 2.1 s in which its heartbeat did not get through | The heartbeat and the control connections' threads run at a higher priority, where privileges allow |
| With that | No lease lost and no false cut. But one healthy drive was demoted as slow in the first seconds, and returned, so the test still fails | [A probe is excused its wait for a processor](slow-disks.md#a-starved-server). Meta's threads, and those that urgent ones start, are back at the usual priority |
| With that, under `taskset -c 28-31` on a shared machine at a load of 90 to 220 | Passed in one run: no chain changed. Drives were in doubt 358 times | |
| `32a3ac5`, likewise on four cores | Passed in one run: no chain changed, and the longest read took 0.69 s | |

## Chaos, and Linux 7.3

| `catena-test chaos` | Kernel | Faults | Calls | Violations |
|---|---|---|---|---|
| `7db6e96`, one lab, stopped after 69 minutes | 6.18 | 421 | not totalled | 0 |
| `aa73ae9`, single faults of servers and leaders; longest call 2.18 s | 6.18 | 88 | 1.35 M | 0 |
| `aa73ae9`, all faults | 6.18 | 99 | 1.26 M | 0 |
| `aa73ae9`, all faults, four labs | 7.3 | 386 | 5.13 M | **17** |
| With `stat` held back during a truncate, same seeds, four rounds of five | 6.18 | 82 | 0.96 M | 0 |
| The same, four labs | 7.3 | 298 | 4.00 M | **2** |

All 19 were a `stat` that gave an out-of-date size. No bytes were wrong. The cause, and its fix, are in [the size that the kernel remembers](remembered-size.md).
