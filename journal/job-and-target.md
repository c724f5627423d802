# The job and the target

**Summary.** Catena is designed for one job: feeding a training run whose 3,000 hosts advance in lock-step. The hosts
read random pieces of 1-8 MiB, and also write checkpoints and append to shared files. The target is 2 TB/s of reads from
240 servers, a checkpoint of 15 TB in 60 s, and a stall of at most 3 s when a server or a leader fails. Every step waits
for its slowest host, so tail latency matters more than the mean. This entry derives the main design decisions from
those requirements; its figures are targets, not measurements.

## The job

Feed a lock-step training run through the mount. Hosts read random 1-8 MiB pieces of shuffled shards, while
checkpoints are written, published and deleted, shared files are appended to, and servers fail or limp.

**The number** is verified GiB/s while the simulated accelerators stay at least 90% busy, quoted with p99.9 and
the longest wait. **The second number** is the seconds until a checkpoint is fsynced and renamed.

The tail is quoted because a step ends when its slowest host has its sample. Among 3,000 hosts, thirty are past
p99 in every step and three are past p99.9, so the run moves at about p99.97 of a read, not at its mean.

## The target

| | Fleet | One server | One drive |
|---|---|---|---|
| Size | 3,000 hosts, 240 servers, 2,880 drives, 40 PB | 500 TB | 42 TB, 10 M chunks |
| Reads | 2 TB/s | 8.3 GB/s | 0.7 GB/s |
| Checkpoint | 15 TB in 60 s | 3.1 GB/s | 0.26 GB/s |

A dead, frozen or cut-off server or leader may stall a call for 3 s and may never cause an error or a wrong answer.

## What followed from it, before any code

| Fact | Consequence |
|---|---|
| Reads outweigh writes by far | Every copy serves reads (CRAQ), and the read path has no thread hand-off and no copy on the server |
| 8.3 GB/s from one server | The server does not touch the bytes: it uses `sendfile`, and the reader checks the writer's checksums |
| One stale read costs days | Leases, and a protocol small enough to simulate and to explore exhaustively |
| 3 s from a fault to service | A 2 s lease, a 100 ms heartbeat, and a manager failover of under 1 s that fits inside a lease |
| Machines die daily, and hold 500 TB | Repair is the normal state. It has one code path, used for every cause |
| 10 M chunks on a drive | Nothing scans the drive at start; the index lives on disk |
| 3,000 x 240 pairs | Connections open lazily and close when idle; a chain change travels in a refusal or a delta |
