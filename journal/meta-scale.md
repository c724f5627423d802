# Ten million files and 3,000 clients in one volume

**Summary.** This entry tests one metadata volume with ten million files and 3,000 clients, on real etcd with its data
in memory. The first failover stalled calls for 6.3 s, because the clients re-registering their cached inodes occupied
every thread of the new leader, which then stopped answering pings. Now one task handles the requests while the other
threads serve the network, and all clients together may cache 300,000 inodes. The longest call in a failover fell to
1.63 and 2.71 s, in two runs on a busy machine. A volume on two cores served 38,000 to 43,000 opens a second, and four
volumes 3.4 to 3.6 times as many (three runs, a million files each).

**Problem.** [The log](meta-log.md) and [the leases](meta-leases.md) were designed for this size, but had met it only without a network or a store. `testing/measure/measure-volumes`
runs them on three members of etcd 3.4.23 **with their data in tmpfs**; on disks each commit would also wait for a sync. Clients are the real library, 250 to a
process. The corpus is one directory of files whose layouts each name one chunk, which is never written. *Quiet* is a 32-core VM that ran nothing else; *busy* is one with 20 to 130 runnable threads.

| `large`, ten million files, busy | |
|---|---|
| Memory of a meta server, leader or standby | 3.3 to 3.9 GiB: about 360 B a file |
| The records, stated once | 1,077 MiB: 113 B a file |
| etcd in use after the fill; its file; its memory | 1.5 GiB; 2.7 GiB; 2.2 GiB, and up to 4.6 under churn |
| Leader killed under 3,000 clients and 30,000 opens a second: longest call | 1.63, 2.71 s |
| The same with 128 clients, in the middle of a rewrite of the log | 0.90 s |
| A meta server starts, until it stands by | 18, 21, 29 s |
| Everything starts, until the volume serves | 21, 22 s |
| An etcd member starts, until it serves | 2.7, 4.8 s |

While one meta server loads there is no standby, so a second failure within that time stalls calls for the rest of it. Run three if that matters.

**Churn** does not grow etcd. Over 8.3 million creates and deletes in four minutes, sampled every 40 s, it used 1,474, 2,360, 1,888, 2,996, 2,437 and 1,941 MiB, as the log
was restated and trimmed again and again. Its file stopped at 3,494 MiB after two minutes. (One of the three members was down for this, to save memory.)

| `crowd`, 3,000 clients, quiet | |
|---|---|
| Each looks up, creates and closes eight empty files in one directory | 1.67, 1.71, 1.61 s (busy: 3.1, 4.1) |
| A file that all have cached is resized, which recalls 3,000 leases | 82, 94, 93 ms (busy: 204, 701) |
| The leader of a million files is killed, and 336,000 holds are reclaimed: longest call | 1.78 s |

## A failover of six seconds

A standby has the volume in memory, and takes over in microseconds. But it does not know who has read leases. Before it
allows a rename, every client must report its *holds*, the inodes that it has cached.

**The number of holds had no bound.** Each client keeps 65,536 inodes, and shuffled opens fill that in minutes. For
3,000 clients that is 197 million holds, which take tens of gigabytes, and minutes to reclaim. A small fixed cache would
hurt a lone client with a large working set. So the leader tells each client, in the answer to its poll, how many holds
it may keep. That is unlimited until the volume exceeds its total, and then only the clients with the most must give
some up.

With a total of 500,000 holds, the longest call took 4.6 s on a small volume and **6.3 s** on the large one. We first
suspected TLS handshakes, since 3,000 clients make two each with a new leader. So clients now keep connections to
standbys open, and a standby keeps a poll for 200 ms where it used to reject it. The 4.6 s is from before that change,
and the 6.3 s from after it. A profile showed the real cause. Reclaiming a hold cost about 4 µs under the volume's lock,
and all four threads of the runtime queued for that lock. No thread answered pings, so clients dropped their
connections, and came back with new handshakes and the same holds.

Requests now go into an inbox that one task empties while the other threads serve the network. A claim no longer reads its inode, and the total is 300,000. We changed these together, and did not time them apart.

## What an open costs

The first profile at ten million files gave 53 µs of processor for each open, about half of it under the lock, in B-trees: every level is a cache miss. Inodes are now in pages of neighbouring numbers, and names and holds in hash tables.

| One thread, no network (`scale.rs`), busy | Before, from [the log's entry](meta-log.md) | After |
|---|---|---|
| Shuffled opens a second | 71,400 | 155,700 |
| Files created and closed a second | 58,700 | 134,100 |
| Loading | 27.8 s | 17.9 s |
| Memory for each file | 385 B | 349 B |

Those are single runs on different days, so trust only their direction. With the network, 128 clients on the large volume went from 24,500 opens a second to 46,000, at 46 µs. What remains is mostly the cost of a
call: system calls, TLS and waking threads.

`opens` gives each volume a million files, 128 clients, and two cores for its two meta servers and three etcd members together. Quiet, three seconds each, in turn:

| Opens a second | | | |
|---|---|---|---|
| One volume | 38,000 | 39,800 | 43,000 |
| Four volumes | 129,500 | 143,100 | 148,700 |
| Ratio | 3.40 | 3.59 | 3.46 |
| Servers' processor time for each, with four | 57 µs | 53 µs | 51 µs |

So **420,000 opens a second need about 24 cores, as twelve volumes of two**, running flat out. That is an extrapolation from four. Runs this short end before clients must give holds back; the 46 µs above
includes that. One volume's lock allows no more than about 150,000 a second, whatever its cores. Each open also costs its client 70 to 200 µs, or 3% of a core at 140 a second.

A lease on a whole quiet volume, with standbys answering under it, would lift the limit for one volume. It would not make a call cheaper, and 100 million files need seven volumes anyway, so it is not built.

## Layouts

`cargo test -p catena --test files layouts -- --nocapture` gives the size of the layout that a reader is sent.

| File | Chunks | Runs | Bytes |
|---|---|---|---|
| 10 TB, sparse, with 200 pieces spread over it | 200 | 200 | 842 |
| 192 MiB; one drive in six stalls after the first 16 MiB | 48 | 27 | 297 |
| The same at 2 GiB (`CHUNKS=500`) | 500 | 231 | 1,293 |
| At 2.3 GiB, twice | 600 | 79, 146 | 843, 978 |

A hole costs nothing, and a piece about four bytes. A stalled drive costs an exception for each chunk that is sent its way before it is known to be slow, here most of them
within the first 130 chunks; then a new stripe leaves it out. While fewer than 64 chains are healthy, as in this small lab, the stripe is drawn again every four turns, for about 40 bytes.
At that rate 10 TB would take under a megabyte, which is an extrapolation.
