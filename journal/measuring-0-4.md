# Measuring the work since 0.3.0

**State.** These runs used builds that led to commit `900dbf0b`. `catena run` and the extensions of leases are only in that commit. The rest shipped in 0.5.0.

**Summary.** The training job runs at 1.19 times the rate of 0.3.0 (`4c1eacb1`) on the plain mount, and 1.34 times under `catena run`. The targets were 1.3 and 2.
In the full fleet, writes stall for over 3 s, and the manager's death now delays reads by about 2 s.

Each series ran on a fresh 32-core AMD EPYC VM with 128 GiB, the commits in turn, three times. The training runs had Linux 6.18. Every byte was checked.
The VM's memory was touched first, because first touches have spoiled earlier rounds.

## Training on a quiet host

`testing/measure/from-drives train`, at `e3da04c3`. Each commit ran its own benchmark. The VM's cores waited 2 to 20 s in all for the host's in each run.

| | 0.3.0 | Plain mount | `catena run` |
|---|---|---|---|
| GiB/s | 5.87, 5.64, 5.47 | 6.40, 6.79, 6.69 | 7.37, 7.70, 7.56 |
| p99.9, ms | 260, 346, 308 | 231, 256, 222 | 224, 195, 192 |
| Longest read, ms | 390, 620, 611 | 491, 354, 373 | 390, 372, 301 |
| Checkpoint, GiB/s | 2.10, 1.94, 1.91 | 2.66, 2.52, 2.46 | 2.63, 2.55, 2.60 |
| CPU-s/GiB | 3.32, 3.59, 3.72 | 3.21, 3.24, 3.10 | 2.97, 3.08, 3.03 |
| The servers' part | 0.79, 0.88, 0.91 | 0.72, 0.71, 0.68 | 0.70, 0.71, 0.70 |
| Whole samples alone, GiB/s | 9.50, 9.75, 8.61 | 9.47, 9.78, 10.25 | 10.15, 9.40, 10.32 |
| Reopened alone | 9.35, 9.34, 8.28 | 9.05, 8.86, 9.85 | 9.72, 8.96, 9.31 |
| Small calls alone | 6.88, 7.09, 6.64 | 6.87, 6.99, 7.11 | 7.97, 8.30, 8.22 |
| Mapped alone | 3.42, 3.63, 3.51 | 3.50, 3.63, 3.49 | 4.73, 5.11, 4.90 |

Mapped samples got 6.4 to 6.8 [at `ede1dd28`](preloaded-reads.md), whose library served mappings itself. Today it uses [twins](twins.md).

With few loaders (`--gib 4 train --loaders 1 --prefetch 2 --seconds 5`). Time ran out before the new commit's third run.

| | 0.3.0 | Plain mount | `catena run` |
|---|---|---|---|
| GiB/s | 3.05, 3.37, 3.15 | 3.27, 3.39 | 4.04, 3.89 |
| p99.9, ms | 170, 214, 217 | 106, 138 | 79, 110 |
| Longest read, ms | 318, 274, 331 | 141, 169 | 153, 166 |
| Checkpoint, GiB/s | 1.47, 2.40, 2.30 | 1.89, 2.90 | 2.38, 2.30 |

## Training on a busy host

This series came first, at `cdf1162a`, with 0.3.0's benchmark for all three columns. The VM's cores waited 557, 73 and 190 s for the host's in 0.3.0's runs, and 760, 217 and 472 s in the longer runs of the others.
One binary's rate varied threefold, so we repeated the job, as above. In the quietest round here the job gained nothing. The last two rows were not repeated.

| | 0.3.0 | Plain mount | `catena run` |
|---|---|---|---|
| GiB/s | 1.76, 5.64, 3.57 | 2.32, 5.83, 3.03 | 3.32, 5.34, 5.24 |
| p99.9, ms | 518, 266, 342 | 384, 289, 273 | 259, 230, 244 |
| Longest read, ms | 539, 478, 459 | 568, 538, 423 | 303, 410, 340 |
| Checkpoint, GiB/s | 1.38, 2.19, 1.74 | 2.04, 2.81, 1.87 | 2.63, 1.93, 2.28 |
| Whole samples alone | 8.15, 9.60, 9.05 | 7.47, 10.39, 10.62 | 7.89, 9.76, 9.76 |
| Reopened alone | 7.70, 8.93, 8.31 | 6.52, 9.81, 10.42 | 7.78, 8.64, 8.89 |
| Small calls alone | 1.67, 5.98, 4.44 | 3.26, 6.80, 7.40 | 5.84, 6.90, 6.70 |
| Mapped alone | 1.16, 3.24, 2.10 | 1.67, 3.32, 3.41 | 1.86, 3.07, 2.91 |
| `--gib 4 read --readers 1 --seconds 2` | 0.80, 1.19, 1.20 | 0.74, 1.10, 1.23 | 1.16, 1.49, 1.46 |
| `--gib 4 checkpoint --seconds 4 --checkpoint-size 2G` | 1.86, 2.04, 2.02 | 2.22, 2.59, 2.44 | |

## The full fleet

`catena-test fleet /dev/shm/fleet`, on a quiet host. `d3893ef7` is later than 0.3.0, and has no [leases through outages](leases-through-outages.md). No run reported an error, a wrong byte or a healthy server's eviction.

| Death of | Longest call, ms | `d3893ef7` | `960d64ef` |
|---|---|---|---|
| A server | Read | 53, 52, 45 | 34, 28, 25 |
| | Write | 2,189, 2,141, 2,038 | 1,882, 2,084, 1,694 |
| A rack | Read | 131, 174, 137 | 139, 155, 196 |
| | Write | 4,381, 3,418, 2,356 | 3,605, 4,773, 2,492 |
| The manager | Read | 188, 54, 33 | 2,058, 1,644, 2,043 |
| | Write | 4,809, 3,772, 2,219 | 4,012, 5,089, 4,469 |

The older commit missed the limit of 3 s in two runs, and the newer in all three. We had feared stalls of 11 to 15 s, as an earlier version of those leases gave, and saw none.

In both commits the new manager counts the 21 dead servers as dead within a second of leading. Only the newer one shows these, in every run:

- The phase uses 23.4 to 24.1 cores, against 18.9 to 19.5, and completes a sixth fewer reads.
- Meta times out on etcd, 1.5 to 1.9 s after the takeover.
- Healthy drives are said to lag, after 1.3 to 2.5 s.

So a burst of work probably saturates the one machine for about two seconds. That would fit 3,000 clients asking the same few servers to extend their leases.
We took no profile and no clients' logs, and the commits differ in much else, so **the cause is not proven**.

## Not measured

The settings of Linux 6.8, an ordinary user in a container, a shared checkpoint file, reads kept during a checkpoint, a server killed at 80% of the peak, `every-call`, and MooseFS or the roofline in the same run.

## Older figures

These were in [Results](../docs/results.md) until now. All but the first column of the first table are from before release 0.1.0, and [later fixes cost throughput](cost-of-the-fixes.md).

### Training, from the drives

`catena bench train` simulates a training job. Its hosts read random samples of 1-8 MiB, and each step waits for the slowest host. Meanwhile the job writes checkpoints and appends to shared logs.
It reads as real data loaders do: whole samples, an `open` for each sample, small calls, and `mmap`. It checks every byte, and finds the highest
throughput at which the simulated accelerators stay 90% busy. `testing/measure/from-drives train` runs it from the drives.

Each machine was one 32-core VM, with three servers and three copies. Twelve loop devices in memory took the place of NVMe drives; they have the throughput of such drives, but not their latency.
Each cell shows three runs ([conditions and all figures](from-the-drives.md)). The two columns are from different VMs: on the slower kind, the older code reached 5-7 GiB/s.

| | An earlier release, on a slower VM | Before 0.1.0, on a faster VM |
|---|---|---|
| **Training throughput, GiB/s** | **6.2, 6.5, 6.3** | 11.1, 11.2, 11.4 |
| Read latency, p99.9, ms | 266, 342, 287 | 120, 109, 123 |
| Longest read, ms | 586, 541, 491 | 210, 165, 262 |
| Durable checkpoint during training, GiB/s | 1.9, 2.2, 2.2 | 5.5, 5.6, 5.7 |

### Whole samples, from the drives

On the faster VM, 48 readers read whole samples (`testing/measure/from-drives --gib 12 read --readers 48`).

| | GiB/s | Servers' CPU seconds for each GiB |
|---|---|---|
| An upper bound: a minimal FUSE client and server, without replication | 19.8, 20.6, 20.8 | |
| **Catena** | **19.2, 20.4, 20.9** | 0.20 |
| MooseFS | 6.5, 6.7, 6.6 | 1.71 |

### Other file systems

All five of these run in production. Catena needs TCP, FUSE, etcd and [root on the hosts](../docs/install.md#what-a-mount-needs), and has no Kubernetes driver, S3 gateway, erasure coding or RDMA.

| System | How it differs from Catena | Measured against Catena |
|---|---|---|
| [3FS](https://github.com/deepseek-ai/3FS) | It uses the same replication protocol (CRAQ, chain replication with apportioned queries), and needs RDMA and FoundationDB. | No |
| Lustre | It has a kernel client and supports RDMA. It usually relies on RAID and failover pairs for redundancy. | No |
| JuiceFS | It keeps data in an object store. By default, other hosts see a write after close and reopen. | No |
| CephFS | It is general-purpose, with a kernel client, erasure coding and snapshots. | From memory, through its FUSE client: Catena read 7.6 times as fast, and created files 23% more slowly. |
| MooseFS | It is also replicated and mounted through FUSE. | From the drives: Catena read 3.1 times as fast. From memory: MooseFS, like GlusterFS, was 2.7 times as fast with `mmap`. |

The next table is **from memory**, and ran on another 32-core VM with six servers. Each cell is the median of three runs.
[The journal](baseline.md) has the other rows, and there is [a plot](../docs/peers.svg).

| | Catena | MooseFS 3.0 | GlusterFS 10.3 | CephFS 16.2, FUSE client |
|---|---|---|---|---|
| 16 readers, GiB/s | 13.8 | 5.49 | 4.13 | 1.81 |
| One `mmap` for each sample, GiB/s | 3.23 | 8.72 | 8.57 | not run |
| Files created each second | 1,962 | 619 | 1,115 | 2,552 |

### Unmodified programs

`testing/measure/real-programs` ran these on a default [lab](../docs/lab.md) on another 32-core VM. It does not force reads to the drives, so treat these figures as **from memory**.
Each cell is the range of [two or three runs](from-the-drives.md#real-programs).

| | Catena |
|---|---|
| A numpy memmap whose pages are already in the host's memory, while another process opens the file, samples/s | 233,000-256,000 |
| A new memmap for each batch, second pass, samples/s | [4,100-5,300](loader-bottlenecks.md#results) |
| Four processes load one safetensors file of 1 GiB, s | 1.0 |
| Accelerator use in unet3d, a simulated training job of the DLIO storage benchmark, [at 40% of its standard load](from-the-drives.md#dlio-on-a-quiet-machine) (a local disk gives 95-96%) | 91-95% |
| The same for DLIO's job resnet50, at its standard load (a local disk gives 97%) | 97-98% |
| PyTorch's ImageFolder over 5,000 files, second pass, s | 1.3-1.7 |
| `import torch`, s | 7.8-9.8 |
| `cp -r` of 5,000 files, s | 16.2-16.6 |
| `rm -rf` of 5,000 files, s | 5.4 |

### Under faults

| Fault | Result |
|---|---|
| A storage server is killed, or a drive hangs, during training at 70% of the highest throughput that keeps accelerators 90% busy. | Accelerators stay over 97% busy. Overwrites of the affected chunks stall for about 2.2 s. |
| A server's link drops 30% of its packets, or a leader is partitioned from its users. | Other servers or a standby [take over its work](faulty-parts.md). Calls stall for 5.2 s at most. |
| A meta leader dies. | Calls stall for 1.6 s, or up to 2.7 s with ten million files and 3,000 clients. |
| One drive in 24 becomes ten times slower. | A checkpoint takes 1.1 times as long. If each chunk must go to a fixed chain, as in the original CRAQ protocol, it takes 9.8 times as long. |
| Power is cut to one, two or all servers. | No synced data was lost. [The outside check](../testing/promises.md#the-outside-check) repeats this. |
| A machine dies with a storage server and every leader on it. | The longest call took 2.3-3.0 s in 15 faults, and 3.3 s in one. [Another experiment](../docs/limits.md#stalls-that-exceed-their-targets) had a call of 3.13 s. |

### At scale

Catena ran with [240 servers on 32 machines](scale.md), each server behind a link of 80 Mbit/s.
Training used 89% of the links' bandwidth (84% in a shorter run). A checkpoint reached 76% of the throughput that the links allow for three copies.
With a machine for each server, the network between the machines was the bottleneck, and training used 47% of links of 200 Mbit/s.
The test of that size on one machine [can miss its limit on stalls](../docs/limits.md#scale).
