# The baseline, and the peers

The tag `baseline` is `70d43de`, the first commit that ran the main job from start to finish. Later versions are measured against it.

All figures are from a 32-core AMD EPYC VM (Linux 6.18) with one virtual disk: six servers, three copies, two mounts, default
options. The data set is 2 GiB, newly written and incompressible, and every byte is checked. It is read from the servers' memory once
it is warm. The VM's neighbours were busy, so compare within a table, never across them.

## Against the baseline

    scripts/compare results NAME=MOUNT,MOUNT --seconds 4      # the two commits in turn, three times

| | `baseline` | `aa73ae9` |
|---|---|---|
| Training at 90% use, GiB/s | 10.2, 12.5, 9.4 | 11.3, 12.6, 10.3 |
| Its read p99.9, ms | 73, 44, 64 | 75, 42, 94 |
| 16 readers, GiB/s | 2.5, 6.4, 4.8 | 10.9, 10.6, 10.0 |
| Their p99, ms | 153, 53, 78 | 12, 12, 14 |
| Their CPU-s/GiB, checking included | 2.06, 1.58, 1.65 | 1.52, 1.51, 1.54 |
| 1 reader, GiB/s | 0.88, 1.01, 0.78 | 1.12, 1.20, 1.18 |
| Durable checkpoint, GiB/s | 1.08, 0.90, 0.83 | 1.03, 1.01, 0.87 |
| Creates a second | 741, 829, 666 | 1,029, 975, 945 |
| Stats a second | 5,240, 6,271, 5,318 | 8,551, 7,779, 8,697 |
| Drives on tmpfs: `fio`, one writer, GiB/s | 1.17, 1.02, 1.16 | 1.48, 1.55, 1.58 |
| Drives on tmpfs: `fio`, 16 readers, GiB/s | 13.5, 13.7, 11.6 | 7.0, 12.7, 13.4 |
| The [ceiling](large-reads.md) for that row | | 13.9, 13.3, 13.1 |

The main job has gained little: the baseline's read path was already at the ceiling. The 16 readers' gain is in warming up, since a chunk is
now cached once and not three times. We have not explained the run at 7.0.

## Against MooseFS 3.0, GlusterFS 10.3 and CephFS 16.2

`d1aa570`, three rounds of 3 s, each system in turn on a fresh cluster. The figures are in `docs/peers.csv`.

| Median (range) | Catena | MooseFS | GlusterFS | CephFS |
|---|---|---|---|---|
| Training at 90% use, GiB/s | 8.02 (7.56-8.14) | 4.02 (2.67-4.14) |  |  |
| Training, read p99.9 ms (less is better) | 69.7 (54-71.8) | 80.2 (78.1-106) |  |  |
| 16 readers, GiB/s | 6.59 (1.87-9.12) | 3.85 (3.68-4.51) | 2.62 (1.47-3.81) |  |
| 16 readers, p99 ms (less is better) | 30.7 (16.4-213) | 39.6 (39.3-45.9) | 65 (34.1-92.8) |  |
| 16 readers, CPU-s/GiB (less is better) | 2.17 (1.8-2.44) | 4.13 (3.81-4.46) | 6.81 (5.29-11.9) |  |
| 1 reader, GiB/s | 0.955 (0.919-1.29) | 0.733 (0.411-0.739) | 0.645 (0.589-0.938) |  |
| Durable checkpoint, GiB/s | 0.543 (0.354-0.59) | 0.293 (0.251-0.338) | 0.399 (0.277-0.456) | 0.509 (0.335-0.585) |
| Checkpoint to one file, GiB/s | 0.319 (0.305-0.573) | 0.254 (0.254-0.254) | 0.0655 (0.0449-0.0921) | 0.0389 (0.0239-0.0416) |
| An open for each sample, GiB/s | 9.56 (7-10.3) | 2.92 (2.87-3.7) | 3.21 (2.57-3.4) |  |
| 100 kB sequential reads, GiB/s | 2.44 (1.65-3.16) | 2.58 (1.58-3.23) | 1.51 (1.43-1.61) |  |
| Shared appends a second | 349 (308-464) | 2,764 (1,243-3,603) | 444 (444-444) |  |
| Creates a second | 936 (714-1,118) | 458 (410-564) | 1,125 (913-1,179) | 1,864 (640-1,946) |

- GlusterFS failed every training run, and two of three append runs, on the check of appended records; CephFS failed all three append
  runs. MooseFS could not create the shared checkpoint file in two runs. We did not look into why. CephFS ran only the write benchmarks.
- MooseFS answers `fsync` before its disks have the data. Catena's appends to a shared file are durable on return.
- Catena's run at 1.87 GiB/s has the p99 of a disk, so it had probably not warmed up. Its writes are direct, where the others leave new data in memory.
- In the same rounds, with the page cache dropped every 0.1 s, `fio` read 2.7, 1.7 and 1.4 GiB/s through Catena and 2.0, 1.5 and 1.7 from the
  bare disk. One writer made 619, 673 and 659 MiB/s, where the bare disk took 1,864, 1,024 and 931. A mount peaked at 502 MiB, and a
  server of two drives at 382.

With `--drive-mibps 40`, 48 readers got 93-97% of the drives' sum, and 91-93% under Zipf 0.99 (three runs each, on a 4-core VM).
