# The baseline, and the peers

**Summary.** This entry compares commit `511f423` with the first commit that ran the training benchmark (`70d43de`), and
with MooseFS, GlusterFS and CephFS. Each system ran three times on one 32-core VM, and reads came from the servers'
memory. Training throughput was 12.5 to 14.5 GiB/s, which is no better than the first commit's and 2.1 to 2.4 times
MooseFS's. Shared appends rose from 169-335 a second to 4,437-4,708. Catena was behind CephFS at creating files, and
behind MooseFS and GlusterFS when each sample is read through a new `mmap`. The current figures, for reads from the
drives, are in [a later entry](from-the-drives.md).

The *baseline* is commit `70d43de`, the first that ran the main job from start to finish. Later versions are measured
against it.

All figures are from a 32-core AMD EPYC VM (Linux 6.18) with one virtual disk: six servers, three copies, two mounts, default
options. The data set is 2 GiB, newly written and incompressible, and every byte is checked. It is read from the servers' memory once
it is warm. The VM's neighbours were busy, so compare within a table, never across them.

## Against the baseline

    testing/measure/compare results NAME=MOUNT,MOUNT --only train      # the two commits in turn, three times; the rest with --seconds 3

| | `70d43de` (the baseline) | `511f423` |
|---|---|---|
| Training at 90% use, GiB/s | 13.9, 14.2, 13.0 | 14.1, 14.5, 12.5 |
| Its read p99.9, ms | 59, 39, 39 | 32, 41, 32 |
| 16 readers, GiB/s | 9.9, 6.9, 9.6 | 12.4, 11.3, 12.0 |
| Their p99, ms | 23, 22, 22 | 10, 13, 10 |
| Their CPU-s/GiB, checking included | 1.33, 1.34, 1.38 | 1.40, 1.35, 1.43 |
| 1 reader, GiB/s | 1.31, 1.21, 0.97 | 1.20, 1.37, 1.29 |
| Durable checkpoint, GiB/s | 1.27, 1.01, 0.88 | 1.33, 1.26, 1.06 |
| Shared appends a second | 335, 199, 169 | 4,698, 4,708, 4,437 |

**The main job's rate is no better than the baseline's**, whose read path was already at [the ceiling](large-reads.md). What has changed is its slowest reads, and what happens when the data is new, the
[readers are many](large-reads.md#other-readers-than-ours), or a disk is slow. Two earlier comparisons, on other VMs, gave 14.0, 14.0 and 14.6 GiB/s against the baseline's 10.9, 13.1 and 13.2 (`a6dc991`), and 13.7, 12.6 and 11.7 against 12.9, 12.9 and 12.4 (`b8a5161`).

## Against MooseFS 3.0, GlusterFS 10.3 and CephFS 16.2

The same three rounds, each system in turn on a fresh cluster. Rows marked `fio` read 4 GiB as in [large reads](large-reads.md), for 3 s after 2 s of warming, and write 2 GiB from eight jobs with an
`fsync` at the end. The virtual disk [slows to a quarter after 12 GiB](checkpoint-cost.md), so each system's got 8 s of rest before its data was loaded and 5 s before its checkpoint. Creates are of 4 KiB, by eight Python processes for 2 s, which then `stat` each other's files.
The other rows are `testing/measure/compare --seconds 2`; training took 10 s on Catena and 4 s on MooseFS, and Catena's appends 3 s.

| Median (range) | Catena | MooseFS | GlusterFS | CephFS |
|---|---|---|---|---|
| Training at 90% use, GiB/s | 14.1 (12.5-14.5) | 5.99 (5.9-6.41) |  |  |
| Training, read p99.9 ms (less is better) | 32 (31.6-41.4) | 77.1 (57.1-84.4) |  |  |
| fio: 16 readers, GiB/s | 13.8 (12-14.4) | 5.49 (5.38-5.53) | 4.13 (3.66-4.16) | 1.81 (1.58-1.81) |
| fio: 16 readers, p99 ms (less is better) | 11.2 (10.9-12.8) | 26.6 (26.1-27.4) | 32.9 (32.6-37) | 84.4 (82.3-98) |
| fio: 16 readers, CPU-s/GiB (less is better) | 1.39 (1.25-1.5) | 3.42 (3.36-3.42) | 5.1 (5.08-5.61) | 5.21 (5.12-5.97) |
| fio: 1 reader, GiB/s | 1.64 (1.47-1.98) | 0.914 (0.88-0.952) | 1.35 (1.33-1.4) | 0.235 (0.234-0.241) |
| fio: checkpoint, GiB/s | 1.1 (0.929-1.31) | 0.568 (0.491-0.575) | 0.665 (0.149-0.703) | 0.219 (0.157-0.658) |
| fio: checkpoint, CPU-s/GiB (less is better) | 3.46 (3.19-3.67) | 24.6 (21.7-35.3) | 17.5 (16.9-18.7) | 11.3 (10.3-12.1) |
| fio: checkpoint beside readers, GiB/s | 0.611 (0.599-0.683) | 0.454 (0.326-0.472) | 0.398 (0.114-0.408) | 0.657 (0.208-0.763) |
| fio: readers beside a checkpoint, GiB/s | 12.6 (12.3-12.9) | 3.35 (2.97-3.48) | 2.5 (1.93-2.52) | 0.419 (0.154-0.516) |
| Creates a second | 1,962 (1,698-2,083) | 619 (541-629) | 1,115 (1,010-1,136) | 2,552 (2,229-2,590) |
| Stats a second, through the other mount | 25,290 (23,580-27,810) | 16,560 (15,470-16,620) | 5,990 (5,490-6,402) | 518 (486-595) |
| Stats a second, in bench metadata | 21,880 (19,910-22,000) | 16,250 (15,400-16,860) | 5,921 (5,885-5,974) |  |
| Checkpoint to one file, GiB/s | 0.592 (0.435-0.596) | 0.312 (0.312-0.312) | 0.122 (0.122-0.124) |  |
| An open for each sample, GiB/s | 11.1 (10.9-11.7) | 4.14 (3.99-4.34) | 3.74 (3.67-3.83) |  |
| 100 kB sequential reads, GiB/s | 4.26 (3.38-4.46) | 3.77 (3.68-3.84) | 1.83 (1.79-1.84) |  |
| All hosts reading one file, GiB/s | 11.8 (11.2-12.7) | 4.31 (4.18-4.58) | 3.52 (3.49-3.68) |  |
| A mapping for each sample, GiB/s | 3.23 (3.21-3.65) | 8.72 (8.21-9.53) | 8.57 (8.23-9.08) |  |
| Shared appends a second | 4,698 (4,437-4,708) | 4,505 (4,376-4,961) |  |  |

In the same rounds the ceiling read 14.1, 14.1 and 13.8 GiB/s at 1.22, 1.22 and 1.25 CPU-s/GiB. So 16 readers get 87-102% of it, for 1.02-1.20 times its processor time, and 2.2-2.6 times the best peer. Training is 2.1-2.4 times MooseFS's.
In runs of 4 s on another VM it had been 3.1-3.4 times, because MooseFS made only 3.7-4.1 there.

Where we are behind, or short of the aim:

- **One reader** is 1.05-1.49 times GlusterFS, and the aim is 1.5. [The second copy cannot be shared out](large-reads.md#one-reader).
- **A checkpoint's processor time** is 0.29-0.33 of CephFS's, which is just at the aim of a third. [On a fresh cluster it is a quarter more](checkpoint-cost.md).
- **A mapping for each sample.** The peers serve it from the host's page cache. Ours is dropped at each `mmap`: the price of reads that are never stale.
- **Creates** are at 67-93% of CephFS's. They wait for [two durable steps in a row](small-files.md).
- **Shared appends** and **100 kB sequential reads** are level with MooseFS's, and each lost one round.

GlusterFS fails the check of appended records, and so was given neither that job nor training. MooseFS could not create the shared checkpoint file in two runs. CephFS ran only `fio`, creates and stats.

## From disk

With the servers confined to a fifth of the data's size, 16 readers got [86-137% of what `fio` reads from the bare disk](large-reads.md#from-disk-with-little-memory), and 48 to 64 got 67-92%.
With `--drive-mibps 40`, 48 readers got 93-97% of the drives' sum, and 91-93% under Zipf 0.99 (`d1aa570`, three runs each, on a 4-core VM).
