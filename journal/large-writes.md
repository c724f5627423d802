# Checkpoints: the processor's share, and a slow disk that passed for a cut

Eight writers, buffered 4 MiB writes and an fsync, on a default lab on one ext4 disk; a quiet 32-core AMD EPYC VM.
Old and new ran alternately, three times each. CPU is the whole machine's, for all three copies.

## Where 9 CPU-s for each GiB went

The rate was the disk's from the start, but the cost was not. `perf` showed copies into sockets (12%), copies out of them
(13%), checksums of memory that had already left the cache (10%), clearing fresh buffers (15%) and TLS handshakes (11%).

| Change | Why |
|---|---|
| Lend pages to the socket with `vmsplice` | Removes three of the eight copies. A sender that gives up may change bytes in flight; their checksums then fail, as with `sendfile` |
| Check each block as it arrives | It is still in the second-level cache |
| Cheaper handshakes | Each write in flight has a lane of its own, so a burst opens hundreds |

| | first GiB: GiB/s | CPU-s/GiB | second GiB: GiB/s | CPU-s/GiB |
|---|---|---|---|---|
| Before | 1.11, 0.17, 1.13 | 10.3, 11.6, 9.8 | 1.34, 0.15, 1.25 | 7.6, 9.9, 7.5 |
| After | 1.30, 1.35, 1.25 | 6.1, 5.9, 6.2 | 1.45, 1.46, 1.42 | 4.7, 4.5, 4.8 |

A wrong guess is in the second row: we blamed the handshake's signatures and moved to Ed25519, and the profile barely
changed. It was the key exchange, which our TLS library starts with P-384. X25519 came afterwards.

## The run at 0.17 GiB/s

One run in three collapsed, always when the host's disk stalled. The manager's log had "two servers cannot reach each
other", on loopback. A replica reserved space under its lock; reserving could call `fallocate`; that waited for the file
system's journal; the target's one mail thread waited for the lock; so probes went unanswered, members were evicted, and
resync added to the load on a disk that was already stuck. Reads of the chain waited for the same lock.

Space is now reserved before the lock is taken, and the network thread answers probes by itself unless the target has
been stuck for ten seconds. A slow disk is a matter for [demotion](slow-disks.md), which compares it with its peers.
