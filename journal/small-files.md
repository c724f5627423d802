# A small file in two durable steps, and a `stat` that was slow for a second

**Summary.** Creating a small file waited for three durable steps in a row: its name, its bytes and its size. Now the
client sends the size to the metadata service while the bytes are still on their way, and each step passes between fewer
threads. In three runs on one disk, creates rose from about 1,500 a second to 1,918-2,071, which is still short of
CephFS's 2,400 to 2,900. Separately, `stat` was slow for a second after any directory on its path had changed, because
clients were not allowed to cache that directory. That period now starts at 50 ms, and the `stat` benchmark rose from
6,987-7,743 a second to 22,358-22,808.

**Problem.** After [two rounds](small-operations.md) we made 1,400 small files a second, and CephFS 2,400 to 2,900. A file waited for three
durable steps in a row: its name, its bytes, its size. And `stat` ran at 26,000 a second in one test but 7,000 in another, and nobody knew why.

Figures are from a quiet 32-core VM with the lab on its disk, three runs each, in turn, unless they say otherwise.

    testing/measure/measure-small-files MOUNT MOUNT 8 2        # the second line; a fresh lab's first is a twentieth to a tenth slower
    catena bench metadata MOUNT MOUNT --seconds 2

| | Before (2338d52) | After (af9fce4) |
|---|---|---|
| Creates a second | 1,463, 1,537, 1,484 | 1,952, 1,918, 2,071 |
| Their `open`, and their `close`, ms | 1.9 and 3.3 | 1.8 and 2.1 |
| Stats a second, in the order of creation | 25,944, 24,161, 27,247 | 24,468, 24,918, 25,587 |
| Stats a second, shuffled | 11,973, 12,420, 12,603 | 23,199, 23,351, 25,290 |
| Stats a second in `bench metadata` (MooseFS had 15,800) | 6,987, 7,743, 7,413 | 22,689, 22,358, 22,808 |
| Appends a second, 2 mounts | 5,355, 5,249, 4,986 | 4,808, 4,990, 5,064 |
| Appends a second, 64 mounts | 52,029, 52,959, 54,576 | 53,575, 51,401, 52,336 |
| An open for each sample, GiB/s | 10.7, 10.3, 10.1 | 11.9, 8.6, 10.6 |
| An open for each 100 kB, GiB/s | 1.03, 1.02, 1.04 | 1.47, 1.39, 1.47 |

Other work landed between those commits too. Two appenders lost about 5%, here and in an earlier comparison; we have not found out why.

## Fewer hand-overs

A trace of every system call of one create (`perf record -e raw_syscalls:*`) showed each wake-up costing 40 to 100 µs. We removed:

- **Three for each of meta's commits.** One thread now seals a group, writes it and syncs it. That also shortens the wait for the commit before.
- **Three on a write's way down the chain.** The thread that receives up to 128 KiB sends it on, and then stages it. At most 16 threads do so for each drive,
  so that a stalled one cannot take them all.
- **Two on the way back.** A commit or an acknowledgement is taken in by the network's thread, if the replica's lock is free and the step needs no index.

The head's thread at first kept its lane until the write was answered. So if that lane broke, the write still counted as on its way, and was not sent again for 30 s.
It now gives the lane up after 100 ms.

Fewer hand-overs gave 1,825, 1,797 and 1,512 creates a second against 1,408, 1,462 and 1,490; on tmpfs, 2,798, 2,801 and 2,239 against 1,902, 2,124 and 1,759.
The trace also had 165 to 350 µs with no system call in it, in which the client rated 64 chains to place one chunk. It now rates twelve.

## The size beside the bytes

| Option | Verdict |
|---|---|
| Keep the bytes in meta's log, for good or until a chain has them | Not built. Without etcd that is one copy; with it, 4 KiB of every file would pass through consensus |
| Name the chain at the create, and after a crash learn the size from the chunk | Not built. It needs no extra call, but loses the time, and a file on a lost chain would pass for empty. Every crashed writer's new files would need a repair |
| Commit early, and undo it if the chunk fails | Not built. Backups and lookups would see a size that has no bytes |
| **Propose the commit while the chunk is on its way** | Chosen (dd636c0) |

A *proposal* names the chain, the size and the time, and publishes nothing. `close` returns when meta has it and the chain has the chunk. The real commit is made by the kernel's
`RELEASE`, which no program waits for. If the owner is lost first, the repair that any lost owner gets already has the answer: it fences the chain, and its trim of the last chunk is
refused exactly if the chunk is absent. Until then nobody is told a size. If a hedge puts the chunk elsewhere, `close` commits as before.

| One build with a switch, 1.5 s of creates, on another VM | Commit after the chunk | Proposal |
|---|---|---|
| 8 processes, creates a second | 1,934, 1,867, 1,798 | 2,237, 2,205, 2,236 |
| Their `close`, ms | 2.5, 2.6, 2.7 | 1.8, 1.8, 1.8 |
| 1 process | 343, 331, 325 | 389, 388, 431 |
| 64 processes | 6,059, 6,214, 5,579 | 6,500, 5,996, 6,199 |

**The price** is a third call to meta for each file, and a millisecond after `close` in which the death of the host makes the file's readers wait out its lease. The Python package waits for
its own release, would gain nothing, and does not propose.

Meta's simulation makes proposals, and checks that a closed file is never seen short and keeps its bytes. Of four mistakes that we planted it caught three; the fourth, a truncation that a
proposal undoes, has a test of its own. It also found one that we had not planted, in 3 seeds of 20,000: a commit from an owner whose release was late took the proposal's place without naming its
chunk. Our client sends no such commit, but meta now refuses it.

## Stats

**Why two tests disagreed.** `bench metadata` makes a directory in the root, and begins its stats 0.7 s later. A change that had to recall a directory's lease withheld it for a second, and the
kernel asks for the attributes of every directory on a path. So each `stat` paid a call for the root: 350 µs, beside 70 for each of its other six requests. With `--seconds 6` the same build gave
17,800 a second and not 6,000 (a busy machine).

A lease is now withheld for as long again as the directory has been busy, from 50 ms to a second. Our first version reached only 10,400, because it took any change within a second of the last for the same spell:
a directory that changed once a second would never have been leased again. An existing test found another flaw: once the 50 ms were over, a `stat` of a busy directory waited for a slow commit.

**Any order.** Entries were fetched ahead only in the order of the listing. Now, after eight names in quick succession in any other order, each call also brings the next 32 entries of one pass over the
directory. It ends after 16,384, so a directory larger than the cache is not fetched over and over, and meta stops obliging when half of its room for holds is taken.

**Deep paths** still cost two requests for each directory. [Attributes in the kernel](small-operations.md#attributes-in-the-kernel) would halve that, and are still not sound.

## What did not help enough

- **Watching for the next FUSE request after every small one**, for 150 or 900 µs: 2,269, 2,139, 2,117 and 2,333, 2,078, 2,368 creates a second, against 2,237, 2,205, 2,236.
- **Writing the drive's log and the store's journal around the page cache:** 2,188, 1,997, 2,122 against 1,952, 1,918, 2,071. It always ran second, so even that 5% is in doubt. We left the code that every crash depends on alone.

## Where we are still behind

Creates, at 1,900 to 2,250 a second, are short of CephFS's 2,400 to 2,900, whose `close` waits for no disk. Ours wait for two syncs, and in a lab all share one device. Eight `fio` jobs get 18,000 syncs a second from it, at
0.43 ms each, and we ask for about 9,000. Its ext4 has no journal, so six in ten of the drives' syncs also write an inode. Nine FUSE requests in a row take about 0.7 ms more.
We did not build two of meta's commits in flight at once: by our estimate it would save 0.2 ms of 3.6, and the store's journal could no longer tell a torn entry from a damaged one.
