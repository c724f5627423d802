# What the bug fixes cost the main job

**Summary.** [The bug fixes](bugs/README.md) added calls to meta, waits for the kernel's pages, and checks on the drives. We ran the training job before and after
them. In the last comparison it lost about a fifth of its throughput, and took about a fifth more processor time for each byte. Its checkpoint lost about 30%. The likely causes are that [writes are copied again](bugs/abandoned-write-stored-another-files-bytes.md), and that [drives hash every block](bugs/lost-write-hides-behind-the-same-checksum.md). That job does not show the dearer fixes,
which affect [hosts that share a changing file](../docs/limits.md#what-consistency-costs). Each bug's entry gives its own cost.

The command was `testing/measure/from-drives train`, on one otherwise idle 32-core AMD EPYC VM. That VM was slower than the one in [Results](../docs/results.md), so compare only within this table.
`ad02260` and `fd4992b3` ran alternately. The VM's host was short of processor time during the first run of `ad02260`, so the summary leaves that run out.

| From the drives, in the order of the runs | `ad02260` | `fd4992b3` |
|---|---|---|
| Training throughput, GiB/s | 4.4, 6.8, 6.7 | 6.2, 6.1, 6.3 |
| Read latency, p99.9, ms | 253, 234, 247 | 219, 317, 239 |
| Checkpoint during that job, GiB/s | 1.0, 2.6, 2.7 | 1.9, 2.7, 2.6 |
| Mapped reads alone, GiB/s | 3.4, 3.6, 3.7 | 3.5, 3.8, 3.8 |
| One `read` for each sample, alone, GiB/s | 10.2, 10.3, 9.5 | 9.6, 9.0, 8.9 |
| CPU seconds for each GiB | 3.47, 3.03, 3.20 | 3.30, 3.44, 3.39 |

We did not trace the loss to one fix. An earlier comparison, with `92f8c50` and about half of the fixes, showed no difference beyond its machine's noise: 3.0, 5.4 and 7.0 GiB/s before, and 4.3, 7.0 and 6.9 after.

The fixes from `bd489013` to `f190f911`, did not change that job. The VM was short of processor time during the first run of `bd489013`.

| From the drives, in the order of the runs | `bd489013` | `f190f911` |
|---|---|---|
| Training throughput, GiB/s | 3.90, 6.34, 6.45 | 6.44, 6.51, 6.50 |
| Checkpoint during that job, GiB/s | 1.27, 2.32, 2.60 | 2.14, 2.66, 2.64 |

The next comparison was with `874a5aab`. The VM was short of processor time during the first run of each.

| From the drives, in the order of the runs | `ad02260` | `874a5aab` |
|---|---|---|
| Training throughput, GiB/s | 3.23, 6.31, 7.00 | 5.17, 6.62, 6.36 |
| Read latency, p99.9, ms | 340, 217, 259 | 264, 279, 222 |
| Checkpoint during that job, GiB/s | 1.02, 2.58, 2.89 | 1.82, 2.63, 2.77 |
| Mapped reads alone, GiB/s | 3.33, 3.57, 3.60 | 3.27, 3.83, 3.45 |
| Small calls alone, GiB/s | 6.91, 7.61, 7.40 | 6.51, 7.10, 7.25 |
| One `read` for each sample, alone, GiB/s | 9.69, 10.22, 9.02 | 9.52, 9.70, 10.51 |
| CPU seconds for each GiB | 3.78, 3.09, 3.06 | 3.52, 3.07, 3.13 |

`d796290e` copies each write into its socket. Without the first run of each, which was slow again, the job lost about 9% and its checkpoint a quarter.

| From the drives, in the order of the runs | `ad02260` | `d796290e` |
|---|---|---|
| Training throughput, GiB/s | 3.19, 6.55, 5.95 | 5.32, 5.50, 5.84 |
| Read latency, p99.9, ms | 273, 214, 265 | 255, 315, 310 |
| Checkpoint during that job, GiB/s | 0.98, 2.65, 2.66 | 1.59, 2.02, 2.03 |
| Mapped reads alone, GiB/s | 3.45, 3.19, 3.57 | 3.41, 3.16, 3.72 |
| Small calls alone, GiB/s | 7.11, 7.22, 6.97 | 6.85, 6.40, 6.95 |
| One `read` for each sample, alone, GiB/s | 9.31, 9.78, 9.55 | 9.63, 9.76, 9.19 |
| CPU seconds for each GiB | 3.79, 3.09, 3.28 | 3.64, 3.41, 3.42 |

A comparison with `6cd0b516` just before it says little, because the VM's host withheld much of its processor time, and most from `ad02260`. Training reached 2.81, 2.30 and 2.96 GiB/s before the fixes and 4.62, 4.34 and 6.43 after,
and the checkpoint 1.16, 2.53 and 2.34 against 1.67, 2.25 and 2.17.

The last comparison was with `8560dfb4`, whose drives also hash every block. A few small changes came after it. The VM was short of processor time in every run, so the figures are rough. The summary leaves out the first run of each.

| From the drives, in the order of the runs | `ad02260` | `8560dfb4` |
|---|---|---|
| Training throughput, GiB/s | 3.40, 5.05, 5.05 | 4.44, 3.50, 4.50 |
| Read latency, p99.9, ms | 300, 287, 306 | 319, 352, 352 |
| Checkpoint during that job, GiB/s | 0.86, 2.25, 2.61 | 1.56, 1.77, 1.61 |
| Mapped reads alone, GiB/s | 2.88, 3.24, 3.07 | 2.91, 3.23, 3.41 |
| Small calls alone, GiB/s | 6.13, 7.09, 6.33 | 5.91, 6.02, 6.24 |
| One `read` for each sample, alone, GiB/s | 9.14, 9.37, 8.92 | 8.74, 8.70, 8.84 |
| CPU seconds for each GiB | 3.77, 3.29, 3.42 | 3.86, 4.08, 4.11 |
| Of those, on the storage servers | 0.85, 0.78, 0.82 | 1.11, 1.26, 1.22 |

## After format level 5

`testing/measure/from-drives train` on a quiet machine of 32 cores, alternately, after one warm-up each. All the changes between the two commits are measured together.
The likely cause of the gain is that a server no longer hashes a cold read. The gain in GiB/s is smaller than the spread of the older commit's runs, so it shows only that the job is no slower.

| | 01a14f72 | a85794f5 |
|---|---|---|
| GiB/s | 5.57, 5.87, 4.93 | 6.17, 6.50, 6.30 |
| p99.9, ms | 271, 281, 321 | 266, 342, 287 |
| Checkpoint, GiB/s | 1.86, 2.01, 1.71 | 1.94, 2.24, 2.15 |
| Servers' CPU-s for each GiB | 0.98, 0.95, 1.16 | 0.79, 0.76, 0.80 |

## After release 0.2.0

Medians of three runs in turn, on a quiet machine of 32 cores. Each of the newer figures lies within the range of the older commit's runs.

| | 8e22b121 | 2ecf8b25 |
|---|---|---|
| `from-drives train`, GiB/s | 5.77 | 5.80 |
| Its checkpoint, GiB/s | 1.87 | 1.94 |
| `catena bench append --seconds 4` on three mounts, appends/s | 880 | 853 |
| `catena bench metadata`, creates/s | 1,294 | 1,304 |
| The same, stats/s | 20,529 | 19,711 |

The VM's host withheld processor time during the next comparison, so its training figures say little. Appends were 5 to 7% slower in each pair, and long reads 0 to 21%. Neither loss was traced to one fix.

| In the order of the runs | 8e22b121 | fb7293b6 |
|---|---|---|
| Training, GiB/s | 3.23, 3.03, 6.36 | 4.13, 5.24, 4.32 |
| Its checkpoint, GiB/s | 1.03, 2.11, 2.20 | 1.53, 1.73, 1.95 |
| Appends/s | 710, 695, 781 | 658, 659, 724 |
| Creates/s | 1,092, 958, 1,149 | 987, 1,030, 1,035 |
| Stats/s | 16,325, 14,487, 18,290 | 15,854, 16,432, 16,162 |
| Rereading 1 GiB with `dd bs=16M`, GB/s | 3.9, 4.2, 3.9 | 3.7, 3.3, 3.5 |
| The same with `bs=64M` | 3.0, 3.3, 3.1 | 3.0, 2.8, 2.9 |

## From 0.3.0 to the end of its losses and wrong answers

The command was `testing/measure/from-drives train`, on a quiet 32-core AMD EPYC VM. The two commits ran alternately, with no warm-up, so the first run of 4c1eacb1 was also the machine's first.
The newer commit has the fixes, and the lower crates of 3c45cc8b with [their gates shut](gates.md). The ranges overlap, so the job is neither faster nor slower.

| | 4c1eacb1 | 1dc4052b |
|---|---|---|
| GiB/s | 4.16, 6.07, 6.26 | 6.42, 5.70, 6.12 |
| p99.9, ms | 298, 342, 259 | 279, 329, 327 |
| Longest read, ms | 388, 515, 415 | 421, 494, 481 |
| Checkpoint, GiB/s | 0.90, 1.97, 2.00 | 1.92, 1.92, 2.06 |
| CPU-s for each GiB | 3.62, 3.43, 3.28 | 3.18, 3.47, 3.35 |
| Of those, in the servers | 0.84, 0.82, 0.79 | 0.69, 0.80, 0.76 |
| Only whole reads, GiB/s | 10.2, 8.6, 10.6 | 10.3, 9.6, 9.3 |
| Only small calls, GiB/s | 7.1, 6.9, 7.0 | 7.3, 6.9, 7.1 |
| Only mappings, GiB/s | 3.7, 3.8, 3.7 | 3.6, 3.7, 3.8 |
