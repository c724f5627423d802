# Drives that fill up, die and come back

**Summary.** A drive that filled up, failed or went missing used to need a restart of its whole server, which takes
twelve drives out of service. Now a server opens and closes each drive on its own, and each drive preallocates the space
for its log and index. A full drive also used to fail writes while the other drives had room: one fault test counted
1,170 `ENOSPC` errors. Now the manager moves that drive's replicas elsewhere, while writers retry for up to 6 s. On five
VMs, with one drive's file system full for 19 s, 497 rounds of verified overwrites saw no error, and the slowest took
0.37 s.

**Problem.** Three faults of one drive each needed a restart of its whole server, which takes twelve drives out of their chains. A drive failed for good if
another program filled its file system. A missing drive kept the server from starting. And taking that drive out of the list made its neighbour count as its replacement.

**Choice.** A server opens and closes each drive on its own, and the manager treats a reopening as a restart of that one drive. Each drive carries its number. The log and the index hold their space in advance.

## One drive restarts

The manager already knew how to take back a drive that has lost its memory: it starts a new *life*, and the drive must rejoin each chain. That was tied to a new process. Now each report also
carries an opening number, and a higher one starts a new life. The same path serves a drive that failed, one that was mounted late, and `catena drive add`.

| Option | Verdict |
|---|---|
| Let the server draw a new incarnation for all its drives | Simple, but the eleven healthy drives leave their chains too |
| Have the manager mark the failed drive absent, and admit it when it is next reported | A delayed heartbeat from before the failure would be admitted. Its old commit count would make the drive look like a restored snapshot, and void its copies |
| An opening number, stored with the drive's record | Chosen. Delayed heartbeats have a lower number, and are ignored |

A grant is applied only to the drives that its heartbeat named. Otherwise a drive that was opened while the heartbeat was under way would get a lease for chains that still list its earlier life as a member.

A drive that opens but keeps failing waits twice as long each time, up to ten minutes. Before it is reopened, the cached pages of its log and index are dropped: after a failed `fsync`, Linux keeps pages that never reached the device.

## Identity

The drive's number was its position in `--drive`. It is now in a `label` file on the drive. We considered letting the manager assign numbers, but a server needs them for its metrics before any manager answers, and for drives that it cannot open.

An empty directory is formatted, and an unmounted drive looks just like one. We refuse by the device number of `/`, `/usr` and `/var`. Requiring a mount point would also refuse honest layouts such as a subdirectory of a drive.

## A full file system

Chunks were already written only into allocated space. The log and the index were sparse, so on a fresh drive nearly every batch needed a new block.

| Option | Verdict |
|---|---|
| A ballast file, released on `ENOSPC` | The program that filled the disk takes the released space too |
| Wait and retry on `ENOSPC` | Deletes would wait as well, and they are what frees space |
| Allocate the log, its mirror, and room for the index to double | Chosen. It takes 24 MiB on a fresh drive |

The B-tree shrinks its file whenever the last half is free, and truncation gives up preallocated blocks. So the file is now truncated only when it holds more than twice its reserve.
If a write fails for lack of space all the same, the drive fails and is reopened like any other.

On a real ext4 file system of 1 GiB, with a loop that kept taking every free block, the drive deleted 3,000 files, restarted, served reads and took writes again once the space was freed.
The previous release failed on its index, and was still out after the space was freed.

At first we thought that was enough. Chaos then counted 1,170 `ENOSPC` errors on overwrites, while eleven other drives had room: the full drive stayed in its chains, and every member must take a write.
Now the manager removes such a member if another drive can take its place, and a writer retries `ENOSPC` for up to 6 s unless the whole cluster is nearly full.

That wait was 3 s at first, counted from the first refusal. Beside a dead server chaos measured calls of up to 2.65 s, which left little slack, and with the manager frozen
the wait ran out before the manager could act. Now it starts again whenever the chain changes or its head has no lease. The price is that a true `ENOSPC` can come 6 s late.

We repeated this on five virtual machines (`testing/measure/machines`: four servers with one ext4 drive each, two mounts), filling with `fallocate` and a loop of `cat /dev/zero`.

| Fault | Result |
|---|---|
| One drive full for 19 s, under overwrites that the other mount verified | 497 rounds with no error and no wrong byte. The slowest took 0.37 s. The status named the drive when we first looked, after 5 s |
| All four drives full for 27 s | A write gave `ENOSPC`. Reads worked, and 44 deleted files were collected. No drive failed, and a write succeeded 5 s after the space was freed |

## A drive that Catena's own data has filled

The rule above looked only for another program. Chains are balanced by their number and not by their bytes, so Catena can also fill one drive alone. New chunks
avoided such a drive, but a write into part of an existing chunk has no other place to go.

We put one of twelve 2 GiB drives on a tmpfs of 500 MiB, created 480 files of 4 KiB, and grew each to 4 MiB with a write and an `fsync`.

| | Writes that failed | Longest write | Chains left on that drive, of 32 |
|---|---|---|---|
| Before | 31 with `ENOSPC`, and then we stopped. The cluster had 74% free, and its status said "healthy" | 6.1 s | 32 |
| After, two runs | None | 0.35 and 0.25 s | 27 and 31 |

| Option | Verdict |
|---|---|
| Treat it like a full file system, and leave every chain | Not built. It rebuilds a whole drive to gain a few gigabytes, and takes a copy from chains that nobody writes to |
| Only move chains away, early | Not enough. A move takes minutes on a real drive, and writes fail if the space runs out meanwhile |
| **Move one chain at a time below 2% free, and leave at once only the chains whose writes were refused** | Chosen. A move never lowers the number of copies |

The drive reports the chains that it has refused until it has 2% free again, so it is not invited back as a former member, even by a new manager.
A drive takes a chain in a move only if it keeps 4% free. Without that margin, balancing would see a drive with few chains, and fill it again.
