# Where the time goes with 3,000 mounts and 240 servers

Release 0.4.0 (d3893ef7), measured before any work on its speed. Each figure is from one run.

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

The table must be made again now that meta's loops have changed, and with the largest checkpoint that fits: 4 MiB for each rank favours the fixed costs.
