# An append that waits for no disk

**Summary.** An append to a shared file used to wait for three drives and a metadata commit, so two writers made only
349 appends a second. Now an append returns as soon as the metadata leader has given it a place in the order, and the
writer keeps the record until it is durable. If the leader dies, the writers hand their records to its successor; any
call that asks for the file's size waits until earlier records are durable. In three runs on one disk, two mounts made
5,726 to 5,955 appends a second, and 64 mounts over 60,000. The last section fixes a bug in this design, in which an
overwrite could reach the disk before an earlier append. Records of 512 KiB or more now take
[a different path](large-appends.md). Appends from several hosts now [wait for the drives again](bugs/appenders-sync-hid-lost-appends.md), unless those are late.

**Problem.** A shared append returned once it was on three drives and in meta's log. Two writers made 349 a second, where MooseFS
makes 2,764. Worse, the kernel lets one append at a time through each mount, so beside a checkpoint on one disk, a few slow syncs in a row
became calls of 3.0 to 4.4 s, some with no fault at all. We promise three.

But we never promised that an append is durable when it returns: only that everyone sees it, and that nothing short of its own host's
death loses it. And it tells its caller nothing, since FUSE cannot even return the offset.

| | Verdict |
|---|---|
| Faster syncs, and small writes ahead of large ones | [Done before](small-operations.md#appends). The wait is still a multiple of the disk's |
| Buffer on the writer's host, and merge when someone looks | No round trip at all, but one append that returns before another begins must lie before it, and only synchronised clocks could tell |
| Answer from the leader's memory | A leader's death would lose a live host's write |
| **Answer from the leader's memory, and have the writer keep the record** | Chosen |

The metadata leader gives the record a serial number and answers at once. It writes its *backlog* of such records in
batches, as before. A call that asks for the file's size waits until the earlier records are written, so nothing that
anyone has seen can be undone. A writer keeps its records until a later answer says that they are durable. It lists them
when it joins a new leader, which merges all writers' records by serial. Meta already stores the outcome of each call,
in order to recognise retries, and those outcomes tell the new leader which records are already written.

Three cases took thought.

- **An old leader's answer that arrives after the writer has joined the new one.** The writer did not list that record,
  so it ignores the answer and sends the call again.
- **A writer that is silent through a failover.** The other hosts go on without its records, which must then never
  appear, even if it joins a third leader. So meta durably stores, for the file, the lowest serial that may still be
  written. The writer gets `EIO`, as it would for lost buffered writes, and only if another host wanted the file.
- **`stat` could be answered at once,** by adding up the backlog. We rejected that without building it. A record whose
  answer was lost is sent again and gets another place, and a size that someone had seen would then lie inside a record.

**The cost** falls on readers. While several hosts use a file, `stat` and `open` wait for the batch in progress and the
next one, and for as long as the file's last chain takes no writes. `ENOSPC` is reported by a later call.
`Client::append`, which returns the offset, and `O_SYNC` still wait for the disks.

## Figures

Appends a second, `catena bench append MOUNT... --writers N --seconds 2` (1 s for two), one writer to a mount, a lab on the disk of a quiet 32-core VM.

| | 2 mounts | 64 mounts | Ratio |
|---|---|---|---|
| Before ([the baseline's figure](baseline.md), from another run) | 349 | | |
| **After** | 5,807, 5,726, 5,955 | 60,519, 61,225, 63,368 | 10.4, 10.7, 10.6 |
| With 12 threads for meta's connections, not 4 (not kept) | 6,509, 5,727, 6,492 | 69,634, 67,474, 70,827 | 10.7, 11.8, 10.9 |
| On a VM that was waiting for its host's processors, with [spinning](small-operations.md#a-second-round) | 4,262, 3,903, 4,048 | 35,516, 44,109, 45,370 | 8.3, 11.3, 11.2 |

The longest append in `catena bench train --gibps 0.5 --data 256M --seconds 10 --checkpoint-every 3 --checkpoint-size 512M` on `lab up --etcd`, in seconds,
with the fault during the second checkpoint. One disk, shared with other work: the load average was 20 to 32 after, and 33 to 51 before. The old code did not repeat
the 3 to 4 s of the first report in these runs.

| | Before | After |
|---|---|---|
| No fault | 0.73 | 0.20 |
| A storage server frozen (not one that held the log's end, by the look of it) | 0.83, 1.02 | 0.09, 0.09 |
| The meta leader killed | 2.48 | 0.96, 0.93 |

`appends_return_while_no_disk_answers_and_keep_their_order_through_a_new_leader` freezes every server and appends 90 times.

## Checking it

[Meta's simulation](meta-leases.md#the-simulation) now checks that each record lies after all that returned before it began, and within every size asked for
later. 60,000 seeds pass. Broken by hand, it failed this many of 5,000: sizes that do not wait 1,346; answering before the mark is durable 360; not waiting for
every writer to join 191; merging in the order of joins 73; calling a record durable before its commit 33; letting an overtaken record back in **4**. That last one has a scenario of its own.

## An overwrite that overtook an append

We had reasoned that any call that could notice a missing append must first ask meta for the size. But an overwrite does
not ask meta: it goes straight to the chain. So a chunk could hold an overwrite, yet lack an append that had returned
before the overwrite began. Most readers never saw that, since they ask for the size before and after reading. But a
read that finds the file growing treats the last chunk's contents as the file's state at one moment.
[Once in some twenty million calls](chaos.md#an-hour-and-one-read-that-took-a-day-to-explain), that was a state which
the file had never been in.

| | Verdict |
|---|---|
| The reader starts again until the size holds still | Busy appenders starve it, which is why it does not |
| The reader fetches, asks for the size, fetches again and compares | Wrong. Bytes that arrived between the fetches can be overwritten before the second, and nothing shows it |
| Each overwrite of the last chunk first waits for the backlog | Still wrong. An append can return while the overwrite is on its way, and a read in the middle of the file then orders the overwrite after it |
| Each such overwrite takes a reservation, as an extending write does | Right, but two more commits for every write to a small shared file |
| **Early answers and overwrites of the last chunk exclude each other** | Chosen |

A writer tells meta before its first overwrite of the chunk in which the file may end. Meta records that durably, and
waits until the appends that it has already answered are written. It then answers later appends only once they are
written, until the file has grown past that chunk or its writers have left. The record must be durable, since the writer
does not ask again after a failover. Files that are only appended to pay nothing, and files that are only overwritten
pay one call for each lease. In a file that gets both at its end, appends are as slow as they were before this design.
