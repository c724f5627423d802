# The baseline, and the peers

The tag `baseline` is `70d43de`, the first commit that ran the main job from start to finish. Later versions are measured against it.

All figures are from a 32-core AMD EPYC VM (Linux 6.18) with one virtual disk: six servers, three copies, two mounts, default
options. The data set is 2 GiB, newly written and incompressible, and every byte is checked. It is read from the servers' memory once
it is warm. The VM's neighbours were busy, so compare within a table, never across them.

## Against the baseline

    scripts/compare results NAME=MOUNT,MOUNT --only train      # the two commits in turn, three times; the rest with --seconds 3

| | `baseline` | `a6dc991` |
|---|---|---|
| Training at 90% use, GiB/s | 10.9, 13.1, 13.2 | 14.0, 14.0, 14.6 |
| Its read p99.9, ms | 90, 42, 52 | 34, 34, 34 |
| 16 readers, GiB/s | 8.8, 10.3, 10.0 | 11.4, 12.2, 11.6 |
| Their p99, ms | 28, 21, 25 | 12, 10, 11 |
| Their CPU-s/GiB, checking included | 1.40, 1.27, 1.29 | 1.45, 1.39, 1.43 |
| 1 reader, GiB/s | 0.92, 1.00, 1.16 | 1.35, 1.34, 1.49 |
| Durable checkpoint, GiB/s | 1.09, 1.12, 1.07 | 1.14, 1.15, 1.12 |
| Shared appends a second | 168, 238, 191 | 3,936, 4,241, 4,364 |

The main job has gained little, because the baseline's read path was already at [the ceiling](large-reads.md). Half an hour earlier, in runs of 4 s on another VM, it had gained
nothing: `baseline` made 12.9, 12.9 and 12.4 GiB/s with p99.9 of 51, 55 and 51 ms, and `b8a5161` 13.7, 12.6 and 11.7 with 74, 75 and 36.

## Against MooseFS 3.0, GlusterFS 10.3 and CephFS 16.2

`b8a5161`, three rounds, each system in turn on a fresh cluster. Rows marked `fio` read 4 GiB as in [large reads](large-reads.md), for 3 s after 2 s of warming, and write 2 GiB from eight jobs with an
`fsync` at the end. Creates are of 4 KiB, by eight Python processes for 2 s, which then `stat` each other's files. The other rows are `scripts/compare --seconds 2` (4 for training).

| Median (range) | Catena | MooseFS | GlusterFS | CephFS |
|---|---|---|---|---|
| Training at 90% use, GiB/s | 12.6 (11.7-13.7) | 3.82 (3.73-4.08) |  |  |
| Training, read p99.9 ms (less is better) | 74.5 (35.9-75) | 106 (102-123) |  |  |
| fio: 16 readers, GiB/s | 14.1 (13-14.3) | 5.43 (5.12-5.58) | 4.07 (4.04-4.34) | 1.8 (1.76-1.93) |
| fio: 16 readers, p99 ms (less is better) | 10.7 (9.9-11.9) | 28.7 (27.4-29.5) | 33.8 (31.9-34.9) | 85.5 (81.3-85.5) |
| fio: 16 readers, CPU-s/GiB (less is better) | 1.34 (1.32-1.43) | 3.38 (3.37-3.49) | 4.9 (4.84-4.96) | 5.17 (4.88-5.29) |
| fio: 1 reader, GiB/s | 1.86 (1.71-1.96) | 0.773 (0.706-0.799) | 1.37 (1.37-1.53) | 0.238 (0.226-0.263) |
| fio: checkpoint, GiB/s | 0.15 (0.148-1.09) | 0.507 (0.303-0.582) | 0.152 (0.142-0.604) | 0.158 (0.156-0.227) |
| fio: checkpoint, CPU-s/GiB (less is better) | 6.25 (3.68-6.3) | 23.5 (22.4-30.9) | 17.2 (16.9-18) | 9.89 (9.46-11.9) |
| fio: checkpoint beside readers, GiB/s | 0.4 (0.245-0.491) | 0.38 (0.355-0.395) | 0.271 (0.196-0.401) | 0.166 (0.135-0.694) |
| fio: readers beside a checkpoint, GiB/s | 11.2 (11-12.3) | 2.93 (2.92-3.36) | 2.31 (1.54-2.52) | 0.12 (0.0915-0.483) |
| Creates a second | 1,390 (1,250-1,580) | 519 (469-584) | 1,110 (1,030-1,220) | 2,380 (2,290-2,480) |
| Stats a second, through the other mount | 26,700 (25,800-30,000) | 14,700 (14,500-15,900) | 6,330 (5,280-6,440) | 554 (466-602) |
| Stats a second, in bench metadata | 7,016 (6,615-7,134) | 15,840 (15,600-15,900) | 6,069 (5,949-6,070) |  |
| Checkpoint to one file, GiB/s | 0.545 (0.543-0.618) | 0.315 (0.315-0.315) | 0.13 (0.114-0.134) |  |
| An open for each sample, GiB/s | 9.73 (9.4-10.6) | 3.74 (3.4-3.79) | 3.7 (3.62-3.8) |  |
| 100 kB sequential reads, GiB/s | 4.09 (3.26-4.17) | 3.04 (2.92-3.54) | 1.87 (1.83-1.95) |  |
| All hosts reading one file, GiB/s | 11.8 (11.1-13.3) | 3.9 (3.76-4.03) | 3.57 (3.51-3.59) |  |
| A mapping for each sample, GiB/s | 3.72 (3.47-3.75) | 9 (8.73-10.1) | 9.14 (8.52-9.61) |  |
| Shared appends a second | 5,277 (3,969-5,306) | 4,544 (4,355-4,576) |  |  |

In the same rounds the ceiling read 14.6, 13.6 and 13.4 GiB/s at 1.18, 1.25 and 1.26 CPU-s/GiB. So 16 readers get 97-103% of it, for 1.06-1.14 times its processor time, and 2.3-2.8 times the best peer.

Where we are behind, or short of the aim:

- **The `fio` checkpoint ran at 0.15 GiB/s in two rounds of three.** So did `baseline` (0.13-0.21), GlusterFS and CephFS, each just after writing 12 GiB to the same virtual disk, while `catena bench checkpoint` on a fresh
  cluster made 0.96-1.21. The bare disk [falls as far](checkpoint-cost.md#the-checkpoint-at-015-gibs) at that point. MooseFS answers `fsync` before its disks have the data.
- **One reader** is 1.2-1.4 times GlusterFS, and the aim is 1.5. [The second copy cannot be shared out](large-reads.md#one-reader).
- **A mapping for each sample.** The peers serve it from the host's page cache. Ours is dropped at each `mmap`: the price of reads that are never stale.
- **Creates** waited for three durable steps in a row, and [now wait for two](small-files.md).
- **Stats** lead in one test and trail MooseFS in `catena bench metadata`. [A withheld lease was the cause](small-files.md#stats), and is fixed.

GlusterFS failed all three append runs, as it did before on the check of appended records, and so was not given the training job. MooseFS could not create the shared checkpoint file in two runs. CephFS ran only `fio`, creates and stats.

## From disk

At `d1aa570`, with the page cache dropped every 0.1 s, `fio` read 2.7, 1.7 and 1.4 GiB/s through Catena and 2.0, 1.5 and 1.7 from the bare disk.
With `--drive-mibps 40`, 48 readers got 93-97% of the drives' sum, and 91-93% under Zipf 0.99 (three runs each, on a 4-core VM).
