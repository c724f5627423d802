# The main job from the drives, side by side

**Summary.** This entry has the README's figures, taken at `e0b589c`, after the [server's read path](server-cache.md)
and the [host's cache](host-cache.md) were added. Each system ran three times on one VM, with a corpus far larger than
the caches, on loop devices in memory. Random reads of 1-8 MiB reach 19.2 to 20.9 GiB/s, which matches a minimal
networked FUSE file system and is about three times MooseFS. The training benchmark, with the access patterns of real
loaders, reaches 11.1 to 11.4 GiB/s, which is 1.9 times its rate at `c411024`. Small reads and `mmap` hold it back and
miss their aims, for reasons that [a later profile](loader-bottlenecks.md) explains.

All runs were on one otherwise idle 32-core Intel Xeon VM with Linux 7.3: three servers, three mounts, three copies, checksums on.
The twelve drives are ext4 on loop devices in memory. They have the throughput of NVMe drives, but not their latency.
The systems took turns, three times, and every run is shown.

## Whole reads

48 `fio` readers of 1-8 MiB with `O_DIRECT`, on a corpus of 12 GiB. The *ceiling* is a C program that does the least that a networked
FUSE file system can do for such a read. It is not in this repository. `testing/measure/from-drives --gib 12 read --readers 48` makes the same load on Catena.

| | GiB/s | p99, ms | Servers, CPU-s/GiB | From the drives |
|---|---|---|---|---|
| Ceiling | 19.8, 20.6, 20.8 | 28, 27, 27 | | 100% |
| **Catena** | 19.2, 20.4, 20.9 | 26, 25, 24 | 0.20, 0.20, 0.21 | 91% |
| Catena, 192 readers | 21.5, 23.1, 21.8 | 69, 66, 70 | 0.21, 0.19, 0.21 | 91% |
| `c411024` | 13.0, 13.9, 13.0 | 61, 58, 62 | 0.79, 0.76, 0.78 | 98-101% |
| `70d43de`, the first working commit | 12.2, 13.0, 12.6 | 70, 67, 70 | 0.82, 0.78, 0.81 | 103% |
| MooseFS | 6.5, 6.7, 6.6 | 75, 71, 74 | 1.71, 1.70, 1.74 | 97-98% |

Catena's caches served 9% of its bytes, and the ceiling has no cache. That is how Catena can pass it. The ratio to MooseFS is 2.95, 3.07 and 3.17.
On a Zen 3 VM with Linux 6.18 [the same comparison](server-cache.md#from-twelve-drives-in-memory) gave only 2.3, and 0.52 CPU-s/GiB.

## Training

`testing/measure/from-drives --server OLD --server NEW --repeats 3 train --seconds 8`, with a corpus of 8 GiB. Each cache holds a thirtieth of it.

| Mixed loaders | `c411024` | Now |
|---|---|---|
| GiB/s, with accelerators over 90% busy | 5.9, 6.1, 5.9 | **11.1, 11.2, 11.4** |
| Read p99.9, ms | 158, 122, 154 | 120, 109, 123 |
| Longest read, ms | 271, 193, 229 | 210, 165, 262 |
| The checkpoint meanwhile, GiB/s | 4.0, 4.2, 4.2 | 5.5, 5.6, 5.7 |
| Bytes from the drives for each used, with the checkpoint's restore | 1.6 | 0.96 |

| Each kind alone, GiB/s (bytes fetched for each used) | `c411024` | Now |
|---|---|---|
| Whole | 12.9, 12.9, 13.2 (1.01) | 20.3, 20.1, 20.3 (0.98) |
| An open for each sample | 12.9, 12.9, 12.9 (1.01) | 18.2, 19.4, 19.3 (0.98) |
| Calls of 32-256 KiB | 5.4, 5.7, 5.6 (2.18) | 10.3, 11.0, 11.2 (1.06) |
| Mapped | 3.3, 3.3, 3.3 (2.31) | 5.2, 5.6, 5.8 (1.17) |

With `--access direct` the job reaches 14.8, 18.0 and 18.5 GiB/s, which is 72 to 90% of the ceiling, with a p99.9 of 43 to 57 ms.

**Three aims are missed on this machine.** The mixed rate is 1.84 to 1.94 times the old one, not 2. Small calls reach 51 to 55% of the rate of whole
reads, not 70%, and mappings 26 to 28%, not 40%. On machines where whole reads are slower, the same code gave [66-75% and 32-42%](host-cache.md).
A sample in small calls costs about 30 trips through FUSE where a whole one costs one. A mapped sample also has the kernel allocate, map and free
each 4 KiB page. [A later profile](loader-bottlenecks.md) found that wake-ups limit the first, and the benchmark's own address-space lock the second.

### After upgrades and snapshots

The same idle machine, with `testing/measure/from-drives --server A --server B --server C --repeats 3 train`. The supervisor, the new wire encoding and snapshots
made no difference that these runs can tell from noise. A time limit on the whole series ended the last run of `6923aa8`, so its third figure is from a separate run six minutes later.

| | `c411024` | `8f4d0d8` | `6923aa8` |
|---|---|---|---|
| GiB/s | 6.1, 6.3, 6.6 | 10.9, 11.3, 12.0 | 11.5, 11.3, 10.6 |
| p99.9, ms | 131, 152, 132 | 118, 121, 91 | 102, 113, 121 |
| Longest read, ms | 178, 204, 201 | 277, 262, 169 | 222, 197, 250 |
| Checkpoint meanwhile, GiB/s | 3.6, 4.7, 4.3 | 4.8, 5.3, 5.0 | 5.6, 4.7, 4.5 |

## Checkpoints and large appends

| | A file for each writer, GiB/s | One file | Appends of 1-16 MiB |
|---|---|---|---|
| 24 writers, the twelve drives, one run | 4.9 | 3.7 (76%) | |
| 16 mounts, a default lab on tmpfs, four runs | 3.4, 3.6, 3.9, 3.8 | 4.5, 4.8, 4.7, 4.8 | 4.5, 4.4, 4.4, 4.5 |

On tmpfs the files for each writer are the slowest of the three, and we have not found out why. The first row is the one to quote.

## Real programs

`testing/measure/real-programs` on a default lab, on a quiet 32-core AMD EPYC VM with Linux 6.18. The first six rows ran with `--scale 0.5`, and the rest with
`--scale 0.1`. The two versions took turns. A time limit cut the last run short, so three rows have only two figures for the new code.

| | `c411024` | Now |
|---|---|---|
| A warm memmap beside opens, as a share of its rate alone | 1%, 1%, 1% | 100%, 104%, 90% |
| A new memmap for each batch, second pass: samples/s (MiB fetched) | 1,981; 2,118; 1,853 (457) | 3,688; 4,137; 3,707 (0.03) |
| Hugging Face, eight ranks: seconds (times fetched) | 0.50, 0.59, 0.58 (0.77) | 0.52, 0.52, 0.51 (0.70) |
| safetensors, four ranks: seconds (times fetched) | 2.84, 1.52, 1.54 (2.7-3.2) | 0.99, 0.96, 0.97 (1.00) |
| unet3d, accelerator use; the local disk gave 85.6% | 86.4, 89.5, 87.1% | 87.4, 91.8, 91.1% |
| resnet50, accelerator use; the local disk gave 95.7% | 94.2, 96.0, 94.2% | 94.0, 93.6, 96.5% |
| ImageFolder, second epoch, s | 2.57, 2.56, 2.63 | 1.26, 1.34, 1.70 |
| A second `import torch`, s | 10.2, 7.6, 7.6 | 7.8, 9.8 |
| `cp -r`, s | 15.1, 14.1, 14.4 | 16.2, 16.6 |
| `rm -rf`, s | 6.6, 6.9, 7.2 | 5.4, 5.4 |

The second pass of new memmaps is twice as fast where we aimed at five times, because [the kernel drops the pages at every `mmap`](mapped-reads.md).
The unet3d row says little: at this load the local disk does not reach 95% either. `cp -r` has become 12% slower, and we have not found out why.

`testing/measure/real-programs` now lowers DLIO's load until the local disk gives 95%, and `--dlio-load` repeats a load. On a 32-core machine that others were using (load average 40 to 140) it chose 0.6 for unet3d
at `--scale 0.5`. In turn, the local disk then gave 93.7, 91.8 and 96.1%, `c411024` gave 95.2, 90.9 and 91.9%, and the new code 83.7, 90.7 and 93.7%. That build also had
[a prototype](path-requests.md#a-second-attempt-serve-the-caller-on-its-own-core) that was later removed. The machine was too noisy to show the aim of 90%: one run missed it, and the local disk was below 95% in two.

### DLIO on a quiet machine

The aim is 90% accelerator use at a load where the local disk gives 95% or more. `fc93103` met it in all three runs of both workloads, **but so did `c411024`**.
On unet3d the new code was behind `c411024` in every run, by 0.5 to 4 percentage points. On resnet50 it was level with the local disk.

The machine was an otherwise idle 32-core AMD EPYC VM with Linux 6.18. The two versions took turns, and each run had a new default lab. Each figure is the mean of three epochs.

| Accelerator use, % | Local disk | `c411024` | `fc93103` |
|---|---|---|---|
| unet3d at load 0.4 | 96.4, 95.2, 95.4 | 94.9, 95.8, 95.3 | 91.0, 94.7, 94.8 |
| Its first epoch alone | 95.8, 92.1, 92.8 | 91.0, 95.5, 92.0 | 82.3, 90.5, 92.1 |
| resnet50 at load 1 | 97.1, 96.9, 97.3 | 97.1, 94.8, 95.5 | 97.2, 97.6, 97.1 |
| Its first epoch alone | 95.9, 95.0, 95.5 | 95.2, 89.3, 90.8 | 95.3, 96.3, 95.3 |

Most of the loss on unet3d is in the first epoch, which fell below 90% once. We have not profiled it.

The test is a weak one. The load for unet3d had to fall to 0.4: the local disk gave 90.2, 87.3, 94.5, 91.9, 94.2 and 96.6% at loads 1, 0.85, 0.7, 0.6, 0.5 and 0.4.
An epoch of unet3d has only four steps at this scale, so one slow step moves the figure. Each data set is under 2 GB and had just been written, and nothing forced reads to the drives.

To save time we called the script's `Workload` class directly, generated each data set once on the local disk, and copied it in through the first mount. DLIO read it through the second.
These commands run the same workloads, but generate the data on the mount:

    testing/measure/real-programs LAB/mnt/0 LAB/mnt/1 --scale 0.5 --only unet3d --dlio-load 0.4
    testing/measure/real-programs LAB/mnt/0 LAB/mnt/1 --scale 0.5 --only resnet50 --dlio-load 1

## The programs, beside `c411024`

Each cell is the range of the runs of `testing/measure/real-programs` above.

| | Catena | `c411024` |
|---|---|---|
| A numpy memmap whose pages are already in the host's memory, while another process opens the file, samples/s | 233,000-256,000 | 3,000-3,600 |
| A new memmap for each batch, second pass, samples/s | [4,100-5,300](loader-bottlenecks.md#results) | 1,700-2,000 |
| Four processes load one safetensors file of 1 GiB, s | 1.0 | 1.5-2.8 |
| Accelerator use in unet3d, a simulated training job of the DLIO storage benchmark, [at 40% of its standard load](#dlio-on-a-quiet-machine) (a local disk gives 95-96%) | 91-95% | 95-96% |
| The same for DLIO's job resnet50, at its standard load (a local disk gives 97%) | 97-98% | 95-97% |
| PyTorch's ImageFolder over 5,000 files, second pass, s | 1.3-1.7 | 2.6 |
| `import torch`, s | 7.8-9.8 | 7.6-10.2 |
| `cp -r` of 5,000 files, s | 16.2-16.6 | 14.1-15.1 |
| `rm -rf` of 5,000 files, s | 5.4 | 6.6-7.2 |
