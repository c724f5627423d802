# Appends behind a checkpoint

**Summary.** While a checkpoint saturated every link,
[appends to a shared log waited up to 182 s](scale.md#a-server-dies-in-a-checkpoint). The metadata service (meta) writes
appends in batches, and those batches queued behind the checkpoint's data until meta timed out and started again. Now
meta's batches and other small writes have their own share of every queue, and meta keeps waiting for a chain of
replicas that is only slow. With 400 hosts checkpointing, on one busy machine and in single runs, the slowest append
call takes 0.35 s, and the longest wait until appends are on disk fell from 74 and 86 s to 30 and 15 s.
[Limiting the large writes on a full link](#the-link-itself) then cut that wait from 43 s to 13-24 s in another set of
runs. That is still above our aim of 10 s.

**Cause.** A batch of over 128 KiB waited for a server's write memory behind the checkpoint's chunks. Meta gave it up
after 5 s, fenced and trimmed the file, and sent a larger batch into the same queues. No batch finished until the
checkpoint ended, and no append was accepted during each fence and trim.

## Measurements

    LINK_MTU=18000 testing/measure/full-links 12 400 80 train --data 128M --shards 8 --hosts 400 --loaders 1 --batch 1 --prefetch 1 \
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

## The link itself

The last queue was the link. TCP shares it equally among connections, so a batch was one of about forty on a link of 10 MB/s, and it crosses three such links
one after another. That share carries less than the 300 to 400 kB/s that these runs append, so each batch was larger than the last.

A server whose heartbeats are slow now lets only four large writes use its link at once in each direction, and only one for five seconds after a batch
has passed (`storage/src/link_permits.rs`). The limit does not apply while large writes take under 100 ms, so a fast link on a busy machine is left alone.

These runs use the command above with 50 mounts for the 400 hosts, which a shared machine can carry. Each figure is one run, at a load of 40 to 210 on 32 cores.
No server was evicted in any of them. `STORAGE_FLAGS="--full-link-writes 1"` sets the limit.

| Large writes at once | Slowest `stat`, s | Slowest append, s | Checkpoint, s |
|---|--:|--:|--:|
| No limit | 43 | 14.4, 15.2 | 52, 53 |
| Four, enforced by receivers alone (not kept) | 23 | 9.6 | 55 |
| No limit, but one after a batch | 43 | 14.8 | 53 |
| **Four, and one after a batch** | 16, 24, 13 | 6.3, 12.7, 4.3 | 56, 56, 59 |
| Two, and one after a batch | 12 | 6.7 | 64 |
| One | 6.7, 9.8, 5.6, 10.7 | 4.8, 7.0, 7.8, 8.6 | 83, 87, 81, 82 |

So the aim of 10 s can be bought, just about, with a checkpoint that takes 60% longer: one connection at a time does not fill a link with a round trip of 200 ms.
We kept four as the default, which costs about 8%, and made the number a flag. The first three runs of the last row used earlier forms of the code.

**Wrong guesses.** We first had only receivers hold writes back, by not reading them. `ss` showed why that failed: lanes that had been used had receive windows
of up to 30 MB, so whole chunks arrived unread. Forwarded writes now wait at their sender. We also hoped that only the three servers with the log's end need
slow down. But their links are filled by other servers' forwards, and the end moves to another chain every 4 MiB.

## What is left

- By default the wait is still 13 to 24 s. A priority in the network, or forwarding a batch while it still arrives, could shorten it at no cost to the checkpoint. Neither is built.
- With eight hosts on each mount, about one append call in a hundred waits for seconds too, which it did not with a mount for each host. We have not found why.
- The limit has been measured on one machine only, and only at 80 Mbit/s.
