# Two kinds of connection

**Summary.** Heartbeats and commits must never queue behind a 4 MiB transfer, every connection must be authenticated,
and a read should cost little more than the system calls that move it. So there are two kinds of connection. *Control
connections* are encrypted and carry many small calls at once; *lanes* carry bulk data for one request at a time, and
switch to plain TCP after a mutual TLS handshake. In three runs of 16 readers, from memory over loopback on a busy
machine, plain lanes cost 0.28 to 0.31 CPU-seconds per GiB, a bare socket 0.26 to 0.28, and encrypted lanes 1.10 to
1.13. Encrypting bulk data is therefore an option (`--encrypt-bulk`), not the default. The entry also covers the
server's threads and how a dead connection is detected.

**Problem.** A read must cost little more than `sendfile` and `recv`; a commit or a heartbeat must never wait behind a
4 MiB chunk; and every connection must be authenticated, on kernels without TLS offload.

| Option | Verdict |
|---|---|
| One multiplexed TLS connection for everything | Not built. Small messages queue behind chunks in the socket, and every chunk crosses threads and is copied out of a shared stream |
| Separate bulk connections, always TLS | Built, as `--encrypt-bulk`. 3 to 4 times the CPU |
| **Control connections on TLS; bulk *lanes* that drop to plain TCP after mutual TLS** | Chosen. One request at a time, so the thread that wants the bytes receives them in place |

A plain lane keeps out whoever lacks credentials, but not someone who can read or alter packets on the path. That is what
`--encrypt-bulk` is for, and either end can insist on it.

## What lanes cost

`cargo run --release -p catena-chunk-client --example read_speed -- READERS 1`: random 1-8 MiB reads of cached data on
loopback, through the whole chunk client, without FUSE or a drive engine. CPU covers both ends. Three alternating runs of a
second, on 32 cores that others were using (load 13-26), so trust the CPU column more than the rate.

| | 16 readers, GiB/s | CPU-s/GiB | 1 reader, GiB/s | CPU-s/GiB |
|---|---|---|---|---|
| Bare blocking socket, same checksums | 46-53 | 0.26-0.28 | 4.0-4.3 | 0.24-0.26 |
| Lanes | 26-37 | 0.28-0.31 | 3.8-4.2 | 0.27-0.28 |
| Encrypted lanes | 8-11 | 1.10-1.13 | 1.3-2.0 | 0.95-0.98 |

The gap in rate at 16 readers is not explained. With 8 readers it ranged from 45% behind to 15% ahead.

Two guesses were wrong. Fetching the two or three chunks of a read in parallel was meant to speed up a lone reader; from
memory it does not, since one thread still copies every byte. And receiving in steps small enough to checksum from the
second-level cache was meant to matter: steps of 64 KiB, 256 KiB and 4 MiB cost 0.31-0.33, 0.31 and 0.31-0.35 CPU-s/GiB
(8 readers, `STEP_BYTES` edited), on a processor with a 260 MiB third level. 256 KiB stays, for smaller processors.

## Threads

A thread for each lane is the fastest server, and 3,000 clients make it too many. A dispatcher with a pool adds a wake-up to
every request. Here idle threads wait on one epoll set; the one that wakes serves the request, and keeps the lane for 20 ms
in case another follows, unless no thread is spare. Servers' lanes have threads of their own: otherwise heads full of clients'
writes could each wait for a thread on the other.

## Noticing a dead connection

TCP doubles its retransmission delay, so a partition can outlast its own healing by as long again.

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` | Blind to a frozen process, whose kernel still acknowledges, and to a long poll, which has nothing in flight |
| A timeout for each call | Cannot be short for a long poll |
| **Ping when owed an answer; hang up after five silent ticks of 250 ms** | Chosen. Ticks are counted, not time, so a client that was itself paused blames nobody. An idle connection costs nothing |

Since [running on full links](scale.md#full-links), those ticks fail the calls, but the connection is kept until another gets through.

A connection attempt is dropped after 500 ms, before the kernel's first retry at one second. A server that is reading a large
frame sends pongs unasked, because the pings are stuck behind that frame.

## Strangers

A plain cap on handshakes lets 512 idle sockets lock everyone out, and evicting the oldest at once would let a crowd of honest
clients evict each other for ever. So the oldest is evicted, but only after 250 ms. The protocol version and cluster are also
sent in the clear, trusted for nothing: without them a wrong credentials file shows up as an obscure certificate error.
