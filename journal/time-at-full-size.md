# Where the time goes with 3,000 mounts and 240 servers

The first tables are of release 0.4.0 (d3893ef7), before any work on its speed. [The later ones](#in-050) are of 0.5.0. Each figure is from one run.

## The question

One machine cannot show whether the main job works with the customer's numbers of hosts and servers, what it waits for, and what breaks first.

## The rig

91 virtual machines with 374 cores: 60 with 50 real mounts each, 24 with 10 storage servers of 12 drives, 3 for etcd, 2 managers and 2 meta servers.
Each storage machine was one failure domain. Mounts had no cache. The corpus had 15 GiB, and a checkpoint 4 MiB for each rank. Every byte that was read was checked.

The network was a tunnel on the machines' own cores, with round trips of 2 ms or more. Most machines lost 5 to 20% of their processor time to their hosts, and a few 40%.

**The limit** is plain TCP between the same machines, in the same pattern, less than a minute earlier. It sends three copies for a save, and touches no disk.

## The table

Seconds from the barrier, until half of the ranks, 90% of them and the last one had finished. Each phase ran alone.

| Phase | Half | 90% | Last | The limit, likewise | One call: typical, and the slowest 1% |
|---|--:|--:|--:|---|---|
| Mounting | 3.7 | 4.6 | 5.7 | Not measured | |
| A training step, 13 GiB in reads of 1 to 8 MiB | 0.96 | 1.3 | 3.1 | 0.8, 1.2, 2.5 to 3.1 | `open` 0.23, 0.69. `read` 0.68, 1.9 |
| A checkpoint of 12 GiB, in a file for each rank | 10.6 | 15.7 | 20.4 | 4.0, 5.3, 7.9 | `makedirs` 1.4, 3.4. Create 1.4, 1.8. `fsync` 7.3, 16.3. `rename` 0.15, 0.48 |
| Renaming its directory | | | 0.24 | | |
| Restoring it on other machines | 0.84 | 1.2 | 2.4 | 0.7, 1.0, 2.2 to 2.7, scaled from the step's | `open` 0.34, 0.50. `read` 0.44, 1.4 |
| Deleting it | 0.65 | 0.82 | 0.85 | | `unlink` 0.65, 0.82 |
| The same checkpoint in one file | 72 | 72 | Failed at 75 | 4.0, 5.3, 7.9 | |
| 3,000 appends a second to one log | | | | | 0.09, 0.41, on slower machines |

These shares are over the whole of each phase, and not only up to the 90%. The checkpoint's figures for machines include 4 s of restoring and deleting.

| | A training step | A checkpoint |
|---|---|---|
| A rank waits for meta | 8% | 16% |
| It reads, or waits in `fsync` | 22% | 38% |
| It waits for the last rank | 69% | 46% |
| Storage machines compute | 32%: 0.58 cores for Catena, and 0.36 for the tunnel | 45%: 0.94 and 0.41 |
| They wait for disks | 0% | 3% |
| They are idle, or their cores are stolen | 68% | 52% |
| Each sends and receives, in MiB/s | 206 and 1. Plain TCP sends 190 | 93 and 100. Plain TCP: 128 and 181 |
| Hosts' machines compute | 39% | 25% |
| Cores of meta, and of the manager | 0.7, 0.8 | 1.0, 1.2 |
| Why the last were last | Slower machines. Two that lost 43% of their processor time had 55% of the slowest calls | Not traced. They were spread evenly over the hosts, and waited in `fsync`, probably for chains on slow machines |

With everything together, on slower machines, eight steps of 10 s took 85.5 s, beside two checkpoints of 31 and 25 s, and 119,591 appends.

## What it shows

- **Reads are at the limit.** Their tail is the machines' own.
- **A checkpoint takes 2.6 times the limit,** and the servers are half idle, so it is coordination and the tail. Meta takes 3 s before the first byte is sent. The rest is in `fsync`. That is the place to begin.
- **Meta's one lock breaks first.** A checkpoint in one file stopped the volume for 70 and 110 s, one failed write to a shared log for 44 and 76 s, and a killed leader for 22 s. Meta then expired up to 1,667 healthy hosts.
- Chains and the manager held when a machine of ten servers lost power, was partitioned or was replaced, when the leading manager lost power, and when 300 hosts died. No synced byte was lost, and no read was stale.

## In 0.5.0

The same rig, with [`testing/measure/full-size`](../testing/measure/README.md#on-separate-machines). The builds took turns on one set of machines, each on a new cluster: `f9f41cf6`, then 0.4.0, three times.
Each turn saved 4 MiB for each rank, ran plain TCP, saved again, and then saved with faults: one drive in fifty at 10 MiB/s, and a server killed during the save. Every byte was restored and checked, with no error and no expiry.

| Seconds to the last rank | 0.4.0 | 0.5.0 |
|---|---|---|
| The cluster's first checkpoint | 29.4, 41.0, 30.5 | 16.6, 15.0, 15.6 |
| Plain TCP | 8.2, 11.1, 21.0 | 7.0, 13.4, 10.1 |
| The next checkpoint | 23.5, 26.2, 16.8 | 12.7, 10.7, 12.9 |
| That over plain TCP. The target is 1.25 | 2.9, 2.4, 0.8 | 1.8, 0.8, 1.3 |
| With the faults | 15.0, 14.2, 22.2 | 11.1, 13.5, 15.5 |
| That over plain TCP. The target is 1.5 | 1.8, 1.3, 1.1 | 1.6, 1.0, 1.5 |
| Parts demoted in the whole turn | 197, 260, 141 | 99, 53, 80 |

Plain TCP's own tail varies threefold, so the ratios are noisy. The medians are 12.7 s and 10.6 s, or 1.2 times. Its median rank is steady at 4.1 s, and ours takes 1.8 times as long.
A drive here needs only about 1 MiB/s, so the slow ones hardly matter. The third checkpoint of a turn also finds lanes open and memory touched, which is probably why the faults seem to cost nothing.

This is the second turn of 0.5.0. The machines' shares are medians, up to the 90%.

| Phase | Half | 90% | Last | Storage machines: computing, on disk, stolen | Each one's MiB/s, in and out | One call: typical, and the slowest 1% |
|---|--:|--:|--:|---|---|---|
| Plain TCP | 4.2 | 8.9 | 13.4 | 36%, 1%, 6% | 163, 114 | |
| The save | 6.7 | 9.0 | 10.7 | 65%, 3%, 6% | 216, 154 | `makedirs` 0.67, 0.92. Create 0.35, 0.65. `fsync` 5.3, 8.6. `rename` 0.17, 0.42 |
| The restore | 1.1 | 1.7 | 5.6 | 62%, 2%, 6% | 23, 299 | `open` 0.39, 0.58. `read` 0.65, 3.3 |
| Deleting | 0.49 | 0.56 | 0.60 | | | `unlink` 0.49, 0.56 |

Hosts' machines computed for 27% of the save, meta's for 21% and the manager's for 30%. [The last ranks](checkpoint-tail.md) are those whose chunks were sent again from an overloaded server.

**What stands in the way.** A second goes to meta before the first byte. The storage machines then receive more each second than they do for plain TCP, and compute for two thirds of the time, much of it in their tunnels.
About a third of the chunks are sent twice, because a chunk that is moved is not withdrawn from its first chain. Withdrawing it is the next step.

With 16 MiB for each rank, `59ebed6e` took 86 s, and a trial build of the new design 56 s on other machines. Plain TCP had 90% of its ranks done in 43 s, and the last in 119. Those are single runs.
With 24 MiB for each rank, 70 GiB in all, `f9f41cf6` had half of its ranks done in 51 s, 90% in 72 and the last in 99. That is one run, with no plain TCP beside it. One hosts' machine had 65% of its time stolen, and meta expired at least 15 sessions. No rank reported a failure.

**Busy accelerators.** In one run of `f9f41cf6`, steps that compute for 5 s ran beside a checkpoint of 16.8 s and 44,243 appends. They took 7.4, 12.0, 10.3 and 7.7 s, so the accelerators were busy for 54% of the time. The target is 90%.
In each step 90% of the ranks were on time, and the last ones were not traced. Plain TCP needed 5.2 s for its last rank of such a step, so the pace was at the rig's limit, where the target asks for 80% of it.

### Meta

`adcd8728`, unless noted, on another set of machines. No call failed, and no session expired.

| Case | Result | Target |
|---|---|---|
| Slices of one file | 11.0 and 11.5 s. With `O_RDWR` and a preset size, 10.2 and 10.6. A file each took 12.5 and 10.0 | 1.25 times a file each |
| A bystander's `open` meanwhile | 1% took 0.2 to 0.4 s, and the longest 0.7 to 1.4 | 1 s |
| One log beside a checkpoint and saturating reads (`59ebed6e`, one run) | No append took over 1.1 s. Its chain was not made to stall | Only that log waits |
| The leader is killed (`59ebed6e`, one run) | Appends waited 2.6 s | 3 s |
| It is killed twice and frozen twice in 75 s | Calls waited up to 5.8 s | 3 s |
| All create one name | 0.2 to 1.2 s | 1 s |
| All append to one log | 19,800 a second | |
| The same, while 500 tail it | 5,900 a second. A read's oldest record was 1.0 s old, and 2.1 s in 1% of them | 20,000, and 1 s |

Not run at this size: a leader that is cut off, millions of open files, a dead appender, a crowd's listings and locks, snapshots, an upgrade and Python clients.
