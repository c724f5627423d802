# A volume's older log lives on chains

**Summary.** A volume held 15 million files, because its whole log had to fit in etcd, and each large volume needed an etcd cluster of its own.
The leader now moves all but the newest 32 MiB of the log into *packs*: compressed chunks, each with a copy on two or three chains that share no drive.
With 15.9 million files, etcd had under 200 MiB in use, the meta servers took 4.3 and 5.1 GiB, and a failover stalled calls for 1.2 s. That is one run, on three busy cores.

## Where the older log could go

| Option | Verdict |
|---|---|
| A larger etcd | Not built. 100 million files make a log of up to 35 GB, and etcd is meant for 8 |
| Files on the meta servers' disks | Not built. Meta servers would gain state, and need a protocol to replace a lost disk |
| Chains, and also a copy on each meta server | Not built. It would spare only a start the wait for chains, without which no file can be read anyway |
| Cold inodes in an embedded store | Not needed. 100 million small files fit in 40 GiB |
| **Packs on chains, with their records in etcd** | Chosen |

**Three copies where the cluster allows.** If ten of 2,880 drives die in a power cut, 1% of the chains wait. Of 5,000 packs, 0.5 would then have both of two copies on those, and 0.005 all of three.

**The log's writer hardly changed.** A thread of its own reads old segments back from etcd. One commit records their pack and deletes them, so a reader that looks in etcd first and at the records second misses nothing.
A rewrite pauses while etcd holds 128 MiB, which bounds etcd, and keeps a rewrite from filling it when the drives are full.

## What could lose a name

| Danger | Rule | Planted bug |
|---|---|---|
| A reader takes a missing pack for a trimmed one | It waits. At the end it also checks that it began no later than the last rewrite | `UnreadablePackSkipped` |
| Drives lose a new pack in a power cut | The segments stay in etcd for 30 s or 96 MiB, and the copies are then read back | `PackNotReadBack` |
| One failure takes every copy | Copies share no drive, and are made again when their chains come to share some | `PackCopiesShareDrives` |
| A chain is abandoned or rolled back | The hash shows it, and the leader makes new copies | `LostPackCopyIgnored` |
| Every copy is lost | The leader still has the tree, and rewrites the log | `LostPackNotRewritten` |
| The sweep deletes a pack | It spares all packs until the records have been read, those of later leaders, and all during a restore | `InheritedPacksSwept` |
| A standby that lags wins, and waits for a lost pack | It resigns if it would have to read a pack | |
| A client writes a pack, or reads session IDs from one | Storage servers and the relay refuse clients that inode | |

`backup --from-store` cannot read packs, because the manager's store may be refused too. It saves their records, and the restore reads them.

## Memory

A B-tree that is filled in order stays half empty, so entries moved to pages that fill up. Files on one chain share that chain's stripe.
By calculation those save 44 and 32 bytes a file. They were measured only together: a standby went from [about 360](meta-scale.md) to 290.
A leader that has created its files takes 375, probably because its threads' small reallocations fragment the heap.

## Measurements

`catena-test measure capacity DIR --files 16000000`, a release build with every process on three cores of a busy machine. Each file has a layout of one chunk, which is never written.
The machine's disk stalled etcd for over a minute at 8.7 million files, and the load gave up. We started the lab again, with etcd's data in memory, and ran the remaining steps by hand, the last with two etcd members. The load now waits out such a stall.

| | 15.9 million files | 100 million (*extrapolated*) |
|---|---|---|
| Memory of the standby; of the leader | 4.3 GiB; 5.1 GiB | 27 GiB; 32 to 38 GiB |
| etcd in use, at the most that was seen; its file | 198 MiB; 211 MiB | The same |
| Longest call in a failover | 1.16 s | The same |
| A meta server starts, with a log of 4.5 GiB | 75 and 87 s | 9 minutes |
| A backup | 49 s, 4.5 GiB | 5 minutes |
| `fsck --names` | 130 s, 6.4 GiB | 14 minutes, 41 GiB |
| The drives' files, with six copies of each pack | 6.6 GiB | 42 GiB |

The log was in the middle of a rewrite, and so near its longest. At 8.7 million files, just after one, a start took 28 and 32 s. Making packs took 3% of the leader's processor time, with deflate at level 1. No other codec was tried.

## What is left

- A file of over 256 MiB lists 64 chains, which by calculation adds 300 bytes. 100 million such files would need about 60 GiB.
- A restore marks every file, which by calculation adds 100 bytes to each.
- A deposed leader loads the volume again, so a large volume needs three meta servers.
- A takeover walks no table of all files. It does walk those that are unlinked and open, preallocated, or truncated and not written since.
