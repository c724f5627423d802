# Appends behind a checkpoint

**Problem.** With every link saturated by a checkpoint, [appends to a shared log waited up to 182 s](scale.md#a-server-dies-in-a-checkpoint).

**Cause.** Meta writes appends in batches. A batch of over 128 KiB waited for a server's write memory behind the checkpoint's chunks. Meta gave
it up after 5 s, fenced and trimmed the file, and sent a larger batch into the same queues. No batch finished until the checkpoint ended, and
no append was accepted during each fence and trim.

**Choice.** Meta's batches and small writes have their own share of every queue, and meta no longer gives up on a chain that is only slow.

**Figure.** With 400 hosts checkpointing over saturated links, the slowest append call takes 0.35 s. The longest wait until appends are
on their chains fell from 74 and 86 s to 30 and 15 s. That wait is still above our aim of 10 s.

## Measurements

    LINK_MTU=18000 scripts/full-links 12 400 80 train --data 128M --shards 8 --hosts 400 --loaders 1 --batch 1 --prefetch 1 \
        --size 64K --access direct --seconds 40 --checkpoint-every 40 --checkpoint-size 1600M --append-every 2 --gibps 0.01

An append returns once meta has ordered it. So one host also called `stat` on the log every two seconds, which waits until every earlier
append is on its chain, as `fsync` does. One run each, on a shared machine of 32 cores at a load of 30 to 200.

| Servers | Each host appends every | Code | Slowest append | Slowest `stat` | Batches given up | Checkpoint |
|--:|--:|---|--:|--:|--:|--:|
| 12 | 2 s | `c411024` | 1.52 s | 74 s | 11 | 57.8 s |
| 12 | 2 s | With the shares | 0.35 s | 30 s | 0 | 55.9 s |
| 6 | 10 s | `c411024` | 1.63 s | 86 s | 13 | 115.6 s |
| 6 | 10 s | With the shares | 0.27 s | 15 s | 0 | 111.6 s |
| 12 | 10 s | With the shares and [the new timers](lost-segments.md) | 0.26 s | 11.5 s | 0 | 55.7 s |

We did not reproduce an append *call* of minutes. In these runs each fence and trim took under two seconds, and the backlog never reached
the 32 MiB at which meta makes appenders wait. Either would turn the stuck batches into stuck calls.

## The queues

| Queue | Before | Now |
|---|---|---|
| The client's write-behind memory | One queue, in order of arrival | A write that leaves its file with at most 128 KiB buffered may use 16 MiB of its own |
| The client's sending threads | 32 for all | 32 more for sends of up to 128 KiB |
| A server's connection threads | One pool | [A share for small writes at each hop](drive-queues.md) |
| A server's write memory | 1 MiB aside for writes of up to 128 KiB | Also a chunk's worth for meta's batches, at each hop |
| Forwarding down the chain | A write's size decided its class | A write says that it is meta's, so every member treats a batch of any size as a small write |
| A drive's worker threads | One pool | One for each class |
| The device | Only writes of up to 64 KiB passed the window | [Their own class](drive-queues.md#the-io-queue) |
| Meta's patience | 5 s | 120 s; still 5 s if the chain takes no writes, or if the chunk is new and the chain is silent or avoided |

We chose to mark meta's writes, and not to raise the size that counts as small. A batch grows with the time that the last one took, so with any
limit one slow batch puts the next over it, and from then on they all wait with the checkpoint.

## A second way to wait

The regression test failed once on a busy machine. Looking for the reason we found another cause, which a test of meta alone then reproduced. A file stays shared only while its writers take turns within two seconds.
After a pause, meta offered the next writer ownership, and ownership waits until every earlier append is written. Now a file stays shared while it has
unwritten appends from another host. A host that is the only appender still waits for its own.

## What is left

The link itself is the one queue where an append has no share. A batch is one TCP flow among dozens on a link of 10 MB/s, and crosses three
such links one after another. The first two rows ask for 400 kB/s of appends, which is more than that share carries, so the backlog grows while
the checkpoint lasts. A priority in the network, or several connections for one batch, would be the next step. Neither is built.
