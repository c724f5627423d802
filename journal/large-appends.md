# Large appends go straight to the chains

**Problem.** Appends to a shared file pass through meta, which takes records of up to 1 MiB. A larger record needed exclusive ownership
of the file, so hosts took turns, each with a recall, a flush and a commit. Sixteen hosts fell from 259 appends a second at 1 MiB to 39 at
one byte more.

**Choice.** Meta assigns a large record its offset and its chunks' chains. The appenders write in place, in parallel, and meta grows the
file over the records in order. An append returns only once it is published. If an appender dies, meta cancels every unpublished record,
fences the file's end, and the living appenders write theirs again.

## The options

An appender can die after its offset is assigned, while later appenders' records lie behind it. The file must still have no hole.
We built only the last option; the verdicts on the others are reasoned, not measured.

| Option | Verdict |
|---|---|
| Raise meta's limit to 16 MiB | Every byte crosses meta's one link and its memory, however many servers there are |
| Write the record to scratch chunks first, then assign the offset and copy it into place | A dead appender delays nobody, as meta can finish its copy. But every byte is written twice to three drives, so half of the checkpoint rate is the ceiling |
| Write the record to chunks of its own, and let a layout map byte ranges to them | One write and no waiting. But every reader, overwrite, truncate and repair tool assumes that offset / 4 MiB names a chunk, and a layout would grow by an entry for each record |
| Fill a dead appender's range with zeros, as GFS does | That is a hole |
| **Assign the offset, write in place, publish in order, and repeat after a loss** | Chosen. One write, one commit, and no new stored format |

## How it works

1. `PlaceAppend` puts an entry without bytes into the file's backlog, the same queue that [orders small records](ordered-appends.md). So
   small and large records have one order. The answer needs no commit, because a placement is kept only in the leader's memory.
2. The appender writes its pieces. Neighbouring records share a chunk, so meta names the chain of each new chunk, and whichever
   writer comes first creates it.
3. `FinishAppend` reports the record written. When it reaches the front of the backlog, meta binds its chunks, grows the file and stores
   the call's outcome in one commit. The outcome makes a retry after a failover harmless.

Recovery needed almost nothing new. Meta already assumed that its own batches could leave bytes past the size, and repaired that by
fencing the last chunk's chain, trimming the chunk and starting a new generation. An appender with a placement is one more such writer.
A late write from a frozen appender meets the fence, or lands in a chunk of the old generation that no layout names and the sweep deletes.

| Event | Consequence |
|---|---|
| An appender dies or freezes in mid-record | Calls at the end of that file wait until its lease runs out, as they did for a dead owner. Then the others repeat their records |
| An appender is interrupted, or a chain refuses its write | It withdraws the record at once, and the others repeat theirs |
| Meta fails over | The new leader repairs the end. Published records are answered from their outcomes, and the rest are repeated |
| A storage server dies | The writes wait for the chain's failover, and nothing is repeated |

## Checking it

[Meta's simulation](meta-leases.md#the-simulation) now mixes small records with direct ones that span chunks. Their pieces land in any order, and
sometimes long after their writer gave up. It has two planted bugs, which `make test` requires it to catch: cancelling placements without
a fence, and publishing a record that its writer withdrew. `catena lab chaos` has a file to which all hosts append up to 16 MiB at the same
moment, and `catena lab races --large` appends up to 5 MiB.

The first version had a bug, which the simulation found in 2 of 1,500 seeds and `races` within a minute. Meta kept the planned chain of the last,
partly filled chunk for the next appender. A truncate then discarded that chunk, the next appender created it again under its old name, and
the collector deleted it. A plan now ends with the last pending record.
