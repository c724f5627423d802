# Resync: fast when idle, unnoticed when busy, and no more bytes than were missed

**Summary.** A replica that is new or has been away must copy what it lacks, quickly when the cluster is idle and
without slowing readers when it is busy. Each chunk now records its last 32 overwrites, so a returning replica copies
only the bytes that it missed, where a 4 KiB write used to cost 1,024 times that. Copies come from all surviving
replicas, and placement spreads each server's chains evenly over the other servers' drives. On throttled drives in
memory, an idle refill used 84 to 94% of the new drives' bandwidth (six runs), and under load readers kept at least 99%
of their throughput (five runs). A rebuild on 24 servers took 0.26 of the time on 6 (medians of nine and six runs),
against an aim of a third. [Range digests](range-digests.md) have since shortened the comparison of indexes that
precedes the copying.

**Problem.** The joining protocol was safe in the simulator, but had never moved real data. We wanted 80% of a new drive's bandwidth when
idle, 90% of the reads kept under the main job, at most twice the missed bytes after an outage, and a rebuild on 24 servers in a third of
the time that it takes on 6.

Figures are from `TMPDIR=/dev/shm testing/measure/measure-resync`: 512 MiB on each server, two throttled drives each. The machine was shared
(load 30 to 120 on 32 cores), so the throttles set the pace, but the slower runs may owe something to it.

| | At first | Now |
|---|---|---|
| `idle`, 20 MiB/s: share of the new drives' bandwidth | 82%, counting a 2 s wait for the old lease | 89%, 92%, 94%, not counting it (82-86% before the scrubber was fixed) |
| `loaded`, 50 MiB/s, at 70% of peak: reads kept, time to refill | 100%, 62 s (one run, cruder method) | 102%, 13 s; 100%, 21 s; 100%, 22 s |
| `outage`: copied for each byte missed: new chunks, 1 MiB and 4 KiB overwrites | 1, 4, 1,024 | 1, 1, 1 |
| `rebuild`, 4 MiB/s, on 6 servers | 41.6 s | 24.1, 29.2, 29.5 s |
| on 24 | 19.7 s | 8.1, 10.2, 13.2 s |
| with 1 MiB files, on 6 and on 24 | | 27.7 and 7.7 s; 27.8 and 7.9 s |

Rebuilds are timed from the first join. With 4 MiB chunks the medians gave 0.35, which missed the third; [it is now 0.26](#even-partners).

## Only the missed bytes

| Option | |
|---|---|
| Fetch the chunk whole | 1,024 times the bytes for a 4 KiB write |
| Compare the blocks' CRCs | Free, but an application can make two blocks with one CRC, and the copies then differ for good |
| Compare strong hashes | Safe, but both drives read the whole chunk, which is what we set out to save |
| **The chunk's state lists its last 32 overwrites**, each with the version that it patched | Exact: a version names one content. Costs nothing for chunks that are written once |

Only the last was built. After 33 missed writes, or a truncation, the chunk goes whole, so the worst case is 31 times for 4 KiB writes.

The test for this failed at once, with 8 MiB copied for 4,000 bytes. A replica records lazily that a version is
committed, so a killed server finds its last writes only staged, and when it rejoined it replaced all of them. Worse,
**that could destroy the only good copy**: if the same chunk was corrupt on the other two members, the joining replica
replaced its intact bytes with theirs. Two tests that were written independently both found it. Now the source tells the
joining replica that its staged version did commit, and the replica keeps it.

## A rebuild lasts as long as its busiest drive

At first every copy came from the tail, and spares were chosen by their number of chains. On 24 servers a drive has only about three
chains' worth of work, so chance decided the time.

| Step | 6 servers | 24 servers |
|---|---|---|
| Fetch from whichever member owes least; choose the spare with the fewest repairs; scrub slowly while copying | 31.7 s | 10.7 s |
| Weigh repairs by bytes, largest chain first | 27.9, 28.9 s | 10.1, 10.3, 12.0 s |
| *Tried:* 64 chains for each drive, not 32 | 32.2 s | 11.9, 15.4 s |
| *Tried:* two copies in flight for each chain, not four | 28.7 s | 12.1, 15.0 s |
| Scrub slowly while any of the drive's chains needs repair | 24.1-29.5 s | 8.1-13.2 s |

We blamed lumpy chains, and the two trials did nothing. A trace of each drive then showed the scrubber: a joiner that waits for its source
looks idle, so it scrubbed, and the copy queued behind that. The trials were not repeated after this fix. What is left probably is lumpiness:
a chain averages two chunks here and the largest has six, all of which one spare must write. A real drive has 300,000 to a chain.

A second attempt to rebuild on 24 servers in a third of the time on 6 also failed. In a model that counts whole chunks,
the busiest drive moved 8 chunks, where the mean is 5.6. The model pointed to the sources: each chain splits its reads
evenly between them, however busy a source is with other chains. It predicted that requesting each chunk later would cut
9.2 s to 8.4 s.

| `rebuild --drive-mibps 4` | 6 servers | 24 servers | Medians |
|---|---|---|---|
| *Tried:* one large chunk in flight for each source (`a6e9d1f`), on a quiet machine | 30.2-34.1 s, six runs | 8.9-11.2 s, nine runs | 0.31 |
| As it is, with `--server-mib 384`, on a busy one | 25.1 s | 8.0, 8.2, 8.2, 8.2, 11.0 s | 0.33 |
| *Tried:* that change, likewise | | 8.1, 9.1, 11.0 s | |
| *Tried:* no scrubbing during a repair (`306124c`), likewise | 23.1, 24.1, 25.2 s | 7.2, 8.1, 8.2 s | 0.34 |

The first meets the third only by making six servers slower, and one of three `idle` runs fell to 70%, so it was taken out. In the model,
sources that report their queues, with twice the chains, give 7.7 s. Neither was built: both even out chains of two chunks, which no real drive has.

Fetching from any member is safe because it happens only in the background pass, and the live pass checks every version against the tail.

## Even partners

The third attempt began with a model that could try a design in seconds, with first-come, first-served drives, whole
chunks and our placement. It gave 10.0 s and a ratio of 0.35, as we had measured. Both earlier attempts had treated the
sources' uneven load as a matter of scheduling, but placement had caused it. A hash broke ties between equally full
drives, so the number of chains that a drive shared with the dead server varied by chance around a mean of 2.8. Real
drives would suffer from that as much as these.

| In the model, 512 MiB a server | 24 servers | Of the time on 6 |
|---|---|---|
| As it was | 10.0 s | 0.35 |
| Sources report their queues | 8.9 s | 0.30 |
| Twice the chains | 9.1 s | 0.32 |
| **Ties go to the drive that shares least with the chain's other servers** | 8.4 s | 0.29 |
| That, with the longest chain served first | 7.9 s | 0.28 |
| That, with sources chosen by their load too | 7.6 s | 0.29 |
| Even partners, with a narrower window for short chains | 9.0-10.9 s | 0.31-0.34 |

Only the tie-break was built. Every drive now shares two to four chains with every other server, which also spreads a dead server's readers evenly. We took
back `306124c` as well, so that no scrub starts during a repair; on a busy machine its own effect was lost in the noise (6.2-9.1 s against 7.8-8.2, with 384 MiB a server).

On a quiet machine, `testing/measure/measure-resync rebuild --drive-mibps 4` then took 8.1-9.2 s on 24 servers (nine runs) and 29.2-35.2 s on 6 (six runs): **0.26** by the medians,
and 0.32 for the worst over the best. In traces, a rebuild now mostly lasts as long as its largest chain takes to write, and two chunks more. On a busy machine
`idle` gave 84, 85 and 86%, and `loaded` kept 99 and 100% of its reads.

## Under load

At first, a drive whose clients were active copied one chunk at a time, when its queue was empty or after 200 ms. Reads kept their rate. But a saturated drive's queue is never empty,
so it gave repair 20 MiB/s however fast it was. That rule predated [the drive's queue](drive-queues.md), which already gives repair one byte for every eight that are read. Copies now go straight to that queue. Only the scrub still waits for gaps.

One drive of four was replaced while `catena bench train --access direct` ran. The drives were throttled to 150 MiB/s, with their data in memory and no cache, on three cores of a busy machine. The builds took turns, three times.

| Reads ask for | | Waiting for gaps | The queue alone |
|---|---|---|---|
| 50% of four drives | Fill rate, MiB/s | 85, 71, 69 | 92, 109, 102 |
| | Of the bandwidth that reads left | 76%, 69%, 71% | 86%, 91%, 99% |
| | Accelerators busy | 100% | 100% |
| 120% | Fill rate, MiB/s. A ninth of three drives is 50 | 46, 41, 43 | 60, 53, 62 |
| | Accelerators busy | 65%, 64%, 65% | 68%, 62%, 64% |

An earlier run, with drives of 100 MiB/s, gave 73% of what was left. It began while the job was still filling its prefetch queue, so these wait 5 s first.

## A second's stall after a cut heals

The chunk client's `stalls` example showed a write of 1,085 ms after one heal in four, and the manager logged two servers that could not
reach each other. The healed server had reached the manager, and gone straight into the write path, while its neighbours were still
redialling it. Starting *every* join in the background cures that, but made restarts slower than the planner's tests allow. So only a
server that was cut off or paused, or that joins as a spare, starts there. Four heals then gave 109 ms at worst.

## Corruption

A chunk that was corrupt at every member used to be copied as a blank chunk with a flag that marked it corrupt. Nothing
ever cleared the flag, a later write spread it to good copies, and one bad bit in each copy lost 4 MiB. Now repair goes
block by block, and a block that is lost everywhere is copied with a checksum that fails. It is then an ordinary corrupt
block, and is repaired like any other if a good copy turns up.

## A chain that is lost

Restarting it empty would need no change in clients. But a write that may create its chunk would then turn lost bytes into zeros, and nothing
would remember which files were hit. So `catena abandon` closes the chain for ever: reads and writes fail, deletes and fences succeed.

## Heads after a rolling restart

A returning member enters as the tail, so after `catena lab roll` six servers went from about 21 heads each to 64, 41, 19, 4, 0 and 0. Checkpoints
on one machine took no longer for it (2.72 s before and after). But a server that is never a tail sends half as much again, on a link that reads may have filled.

| Option | |
|---|---|
| Let the head leave, and rejoin as the tail | No new protocol. But a chain would have two copies with nothing wrong, just after `status --wait` had told an operator that the next server may go |
| Put a returning member back in its old place | Members are in order of what they know, and a joiner has not seen what is pending upstream |
| Move a copy through a fourth drive | Copies terabytes to change an order |
| **Hold new writes until every member says that nothing is pending, and then reorder** | Chosen: two versions, and no copy lost |

The manager picks the order that most lowers the sum of squares of the drives' excess head and tail roles, so reordering
always comes to an end. Reordering without waiting for pending writes (the planted bug `ReorderUnderWrites`) loses a
write at simulator seed 9.
