# What the bug fixes cost the main job

**Summary.** [The bug fixes](bugs/README.md) added calls to meta, waits for the kernel's pages, and checks on the drives. We ran the training job before and after
most of them. The difference was smaller than the machine's noise. That job does not show the dearer fixes, which affect hosts that write one file together,
or map a file that others write. Each bug's entry gives its own cost.

The command was `testing/measure/from-drives train`, on one 32-core VM. That VM was slower than the one in [Results](../docs/results.md), so compare only within this table.
`ad02260` and `92f8c50` ran alternately. The VM's host was short of processor time during the first three of the six runs, which explains the low figures.

| From the drives, in the order of the runs | `ad02260` | `92f8c50` |
|---|---|---|
| Training throughput, GiB/s | 3.0, 5.4, 7.0 | 4.3, 7.0, 6.9 |
| Read latency, p99.9, ms | 317, 261, 200 | 287, 210, 245 |
| Checkpoint during that job, GiB/s | 0.9, 2.5, 2.9 | 1.7, 2.9, 2.9 |
| Mapped reads alone, GiB/s | 1.3, 2.7, 3.6 | 2.3, 3.5, 3.6 |
| CPU seconds for each GiB | 4.11, 3.09, 2.84 | 3.48, 2.85, 3.00 |
