# Following a file's size

**Summary.** The kernel ends `sendfile`, `splice`, `copy_file_range`, asynchronous reads and page faults at the size that it remembers, and sends no request.
So after another host had extended a file, a copy could end early and succeed. Now a host that reads a file *follows* its size, and a call that changes the size
returns only once every follower has [raised its kernel's size](remembered-size.md). A file that only one host has open, or that nobody writes, needs no more messages than before.
An extending write to a followed file is as slow as a synced write.

The code is `client/src/following.rs`, `meta/src/volume/followers.rs` and `mount/src/adapter/sizes/`. [Settles](settled-sizes.md) have since replaced the mount's part of what follows.

## Options

| Option | Verdict |
|---|---|
| Fetch the size once a second | The first fix. It leaves a second of wrong answers, and stays only for writers of the previous release. |
| Give the kernel too large a size while others write | Not built. Every `stat` and lookup undoes it, and `lseek(SEEK_END)` and the position after an append would report it. |
| A lease on the size, which a growing write recalls | Not built. The follower cannot stop its kernel from reading, so it would have to ask for the lease again before it gave it back. |
| **The writer announces, and followers fetch the size** | Chosen. |
| The same, with the size in the announcement | It spares the writer a sync, but an announcement can arrive after a later truncate. [Used for slices](bugs/followed-slice-waited-for-the-drives.md), where the range lease shows that none has come. |

## How nobody pays for an unfollowed file

A host with a cached or owned lease needs no announcements. It says that it follows when it gives that lease up. Any other host sends `FollowSize` at `open`.

Meta tells a writer, with its lease, whether another host follows. A new follower waits until each writer has answered a query, after which that writer announces.
A host that has closed the file says so in its next answer, and the writers then stop.

Meta runs one round of notices at a time, for all the announcements that came before it, and none for a write inside the size that every follower has. A truncate is announced too, so that it cannot return while a follower is
still about to apply an older, larger size. Two hosts that truncate at once would then wait for each other, so a follower waits only 20 ms for its own truncate, and raises the size again after it.

## Who follows

Every descriptor that can read follows from its `open`. For a while, those that looked like a writer's followed only from their first read. But the kernel answers a read past its size by itself,
so such a descriptor could report a false end of file again and again.

## Raising under the inode lock

A raise made valid writes fail. It put a plain `io_submit` write inside the kernel's size, so the kernel no longer kept its caller waiting, and the mount could not [tell it from an append](ambiguous-writes.md)
that had read the earlier size just before the raise.

No such append exists if the raise happens under the kernel's inode lock: an append at the current size extends the file, and so holds that lock until it is answered. No notification takes the lock.
So a thread of the mount opens the file by its handle and removes an extended attribute that cannot exist. The kernel holds the lock until the mount answers that request, which it does after the raise (`mount/src/fuse/own_calls.rs`).

The mount does this only if the file is open for writing on its host. It raises the size without the lock, and keeps the old one as possible, if it is not root, if its mount point is covered,
or after 10 ms if it is serving a write or a truncate, which may have the lock and be waiting for the other host.

## Measurements

A lab of three servers and three mounts, on a machine whose 32 cores were three times overloaded. Python writes in a loop, and another host has the file open for reading.
There were two alternating runs. The new code was a test build and the old a release build, so only the large differences mean anything.

| Calls each second | Before | After |
|---|---|---|
| One host extends a file by 100 bytes | 53,298, 14,855 | 139, 128 |
| One host extends a file by 4 MiB | 169, 169 | 46, 64 |
| Two hosts append 100 bytes | 6,853, 7,332 | 308, 257 |
| `open` and `close` of a file that another host owns | 1,398, 1,456 | 520, 407 |

With no follower, three runs of two test builds differed by less than their noise: 7,390 to 18,990 small writes before and 15,793 to 22,431 after, and 4,118 to 4,332 appends before and 3,396 to 4,313 after.

Since every descriptor that can read follows, three hosts that each write 48 MiB of a new file through `O_RDWR` reach 130, 147 and 226 MiB/s, where they reached 407, 455 and 431
(alternating runs of test builds, five times overloaded). That was while such slices were not buffered. Descriptors with `O_WRONLY` do not follow.
