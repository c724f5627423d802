# Reads that stop at the memory's bandwidth

**State.** The code of this entry is only in commit `900dbf0b`, which was never released.

**Summary.** On 32 cores, whole reads stopped near 10 GiB/s, with or without [the library](preloaded-reads.md). The machine's memory moves about 105 GiB/s, and by our count each byte crossed its bus ten times.
Non-temporal stores into the window and out of it save two crossings, and a whole call now takes one round trip to the mount. Whole reads reach 10.9 to 12.9 GiB/s, against a roofline of 13.1 for this design.
**The training job reaches 1.69 to 1.76 times the rate of 01a14f72, and so misses both its aim of 2.5 and its floor of 2.** Its other kinds of read wait for cores more than for memory.

**State.** This entry describes commit `3c45cc8b`, whose library also served mappings. [A safe library](safe-library.md) has the figures of the one in the product.

Unless stated, the machine is a 32-core Zen 3 VM with Linux 6.18 that ran nothing else. Its host had other tenants.

## How we found the limit

A profile on a shared Zen 5 showed no lock and no full queue. The loop devices' workers were a fifth busy, and three copies and the benchmark's comparison took over 40% of the job's time.
So we timed plain loops on the Zen 3, in three runs:

| GiB/s | 1 thread | 16 | 32 | Crossings | Their total at 32 |
|---|---|---|---|--:|--:|
| Read memory | 19-20 | 80-97 | 101-104 | 1 | 102 |
| Copy memory to memory | 7.6-8.5 | 33 | 36-37 | 3 | 109 |
| Copy to a reused 8 MiB, with non-temporal stores | 16-17 | 43-53 | 53-54 | 2 | 108 |

An ordinary store first reads its line. So the loop device's copy, the socket's and the window's cost three crossings each, and the comparison one. That predicts 10.5 GiB/s, and eight crossings predict 13.1.
We measured 9.9-10.3, and then 12.1-12.9. The VM has no counters for its memory, so this agreement is the only evidence. A real drive's DMA would cost one crossing in place of three.

## Each change

One build had switches, which were turned every 0.2 s under a running `catena bench read --readers 32`, on the cluster of `from-drives` with a corpus of 3 GiB.
Each figure is the mean of 4 to 12 such turns, in GiB/s. Compare only within a column. Differences under 4% are noise.

| | Whole | Small calls | Mixed | One reader |
|---|--:|--:|--:|--:|
| Before | 8.35 | 7.54 | 7.95 | 1.11 |
| The library stores around the cache | 8.86 | | | |
| And loans grow to 2 MiB after their answer | 9.22 | 8.05 | 7.99 | 1.25 |
| And the mount has a bounce buffer | 9.78 | 7.77 | 8.09 | |
| And it answers only once the loan has grown | 9.52 | 8.56 | 8.24 | |
| The same with 8 MiB: **chosen for a busy host** | 9.90 | | 8.45 | |
| An early answer, 8 MiB, and the caller spins: **chosen with spare cores** | 9.95 | | | 1.48 |

In another series, the library's stores alone took small calls from 7.99 to 8.60, and the mix from 8.56 to 9.13.

| Change | Alone |
|---|---|
| The bounce buffer, on the plain mount | Whole reads 9.72 to 10.16. The mix 7.40 to 7.39 |
| Steps of 2 MiB for small calls on a busy host | Small calls 7.40 to 7.60. The mix 8.33 to 8.43 |
| A machine counts as busy through its lulls | Not timed. Always busy took the mix from 8.43 to 8.63, and on the plain mount from 7.23 to 7.49. Never busy gave 7.80 |
| A sample's first fault fetches two fifths of a usual run | No gain that we could measure: mapped samples 5.72 and 5.73, at 45% |

The *bounce buffer* is 128 KiB for each thread, which stays in its core's cache. Blocks are received and checked there. Checking them in the window after non-temporal stores would read them back from memory.
The library stores around the cache only once a program has filled over 1 MiB in a row, so a small buffer that is reused stays cached.

A loan grows only to the end of its call. Growing further gained nothing for small calls (7.99 before, 7.85-8.04 after), and a step that nobody needs could wait for a dead chain while it holds the window.

## What gained too little

| Tried | Result |
|---|---|
| A wider window alone | Whole reads: 9.08 at 512 KiB, 8.55 at 2 MiB, 9.15 at 8 MiB. **We had guessed that round trips were the limit** |
| Reading 50% further ahead | Small calls 7.77 to 8.61, but the mix 8.10 to 8.19. It wastes drives and links, so it was not kept |
| No background read-ahead for faults | Mapped samples 6.28 to 6.72, and the mix unchanged |
| Servers read in steps of 256 or 512 KiB | One reader 1.15 and 1.34, against 1.52 with 1 MiB |
| 18 receiving threads in place of 6 | The mix 8.43 to 8.55 |
| Slices of 0.1 or 20 ms; nice -10; `SCHED_BATCH` | The mix 8.25, 8.49; 8.33; 8.61-8.78, against 8.43 |

## The result

Three alternating runs of `testing/measure/from-drives`, with 7ac0c2e3 as the candidate. It has other changes too.

| | 01a14f72 | Plain mount | Under `catena run` |
|---|---|---|---|
| `train`, GiB/s | 4.38, 6.35, 5.55 | 7.13, 6.22, 7.67 | 9.85, 8.25, 9.75 |
| p99.9, ms | 302, 249, 271 | 218, 191, 189 | 142, 151, 147 |
| CPU-s/GiB, whole machine | 3.69, 3.12, 3.65 | 2.66, 3.07, 2.78 | 2.17, 2.51, 2.35 |
| CPU-s/GiB, servers | 0.97, 0.86, 1.03 | 0.55, 0.66, 0.58 | 0.52, 0.61, 0.57 |
| Its checkpoint, GiB/s | 0.93, 2.01, 1.90 | 2.50, 2.14, 2.73 | 2.75, 2.62, 2.65 |
| Whole reads alone | 10.1, 10.3, 9.8 | 12.2, 10.6, 11.9 | 12.9, 12.1, 12.8 |
| Small calls alone | 6.6, 7.0, 7.1 | 7.6, 7.1, 7.7 | 10.0, 9.3, 9.7 |
| Mapped samples alone | 3.1, 3.4, 3.7 | 3.6, 3.2, 3.8 | 7.1, 7.2, 7.3 |
| `--gib 4 read --seconds 3 --readers 1 --access direct` | 1.14, 1.09, 1.18 | | 1.40, 1.41, 1.58 |
| `checkpoint --seconds 4` | 0.73, 2.69, 2.57 | 2.64, 3.46, 3.54 | |
| Its CPU-s/GiB | 15.0, 9.1, 9.9 | 6.0, 6.3, 6.3 | |
| `--gib 4 checkpoint --seconds 3 --one-file` | 1.01, 1.81, 1.68 | 1.85, 1.83, 1.69 | |

By the medians, training gains 1.76 times under `catena run`, and 1.28 on the plain mount, where the aim is 1.4. p99.9 is 54% of the release's and the servers' time 59%, where the aim is half.
One reader gains 1.24 times, where the aim is 2.

The same commands then ran on another such VM with 659e3e29, which also paces writes. **The README quotes this later series.**

| | Under `catena run` | Plain mount | The previous release, `01a14f72` |
|---|---|---|---|
| **Training (`train`), GiB/s** | **8.74, 8.61, 8.27** | 5.33, 6.69, 6.97 | 5.07, 5.09, 5.31 |
| Its read latency, p99.9, ms | 153, 168, 180 | 209, 221, 231 | 262, 325, 257 |
| Its servers' CPU seconds for each GiB | 0.57, 0.59, 0.68 | 0.67, 0.63, 0.63 | 0.98, 1.04, 1.03 |
| Its checkpoint, GiB/s | 2.45, 2.79, 2.58 | 2.05, 2.75, 2.78 | 0.95, 2.00, 1.95 |
| Whole samples alone, GiB/s | 11.7, 11.5, 10.9 | 11.2, 11.0, 11.0 | 9.7, 9.7, 9.5 |
| Calls of 32-256 KiB alone, GiB/s | 9.0, 8.9, 8.2 | 6.6, 7.2, 7.2 | 7.0, 6.8, 6.8 |
| Mapped samples alone, GiB/s | 6.6, 7.0, 6.5 | 3.3, 3.4, 3.7 | 3.6, 3.4, 3.4 |
| One reader (`--gib 4 read --seconds 3 --readers 1`), GiB/s | 1.48, 1.44, 1.40 | | 1.09, 1.18, 1.14 |
| A checkpoint alone (`checkpoint --seconds 4`), GiB/s | | 1.90, 3.41, 3.49 | 0.77, 2.60, 2.49 |
| Its CPU seconds for each GiB | | 7.2, 6.8, 6.8 | 15.4, 9.3, 9.7 |
| A checkpoint to one shared file (`--gib 4 checkpoint --seconds 3 --one-file`), GiB/s | | 1.87, 1.96, 1.89 | 0.72, 1.60, 1.67 |

That is 1.69 times under `catena run`, and 1.31 on the plain mount. The release's whole reads were 4% slower here than in the first series, and the candidate's 11%.
We did not find out whether the machine or the later code explains the difference. During the candidate's first run, the VM's cores waited 108 s for the host's, against 2 to 31 s in the other runs.

## What is left

- **Wake-ups.** In the mix a third of the cores are idle, and yet threads wait for a core about as long as they run. Three samples in four open their file, which takes seven requests, because [the kernel may cache no names](path-requests.md).
- **The window's two crossings.** A caller that received for itself, through a bounce buffer of its own, would cross six times, for a roofline of 17.5 GiB/s. It was not built, for [the same reasons as before](preloaded-reads.md#who-receives-the-bytes).
- **One reader** has one thread receiving for it, which takes over half of each sample's time.
- **Huge pages for windows** might save misses of the TLB. That was not measured.
- **Compaction.** On the Zen 5, with its memory full of other jobs' files, the mix under `catena run` fell to 1.9 GiB/s while whole reads got 11. A profile showed faults of served mappings compacting memory for their huge pages.
  Without `MADV_HUGEPAGE` the Zen 3 was as fast (5.88 against 5.72), but we did not repeat the mix on full memory, so the advice stays.
