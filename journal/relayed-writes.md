# A host that reaches meta but no storage server

**Summary.** A host that reaches the metadata service (meta) but no storage server keeps renewing its lease, so it never
counts as lost, yet it cannot write. Other hosts waited for as long as the partition lasted: behind any append of
512 KiB or more that it had made, and for any file in which it had buffered writes. Now, when no replica of a chunk
answers a host, the host sends its writes through the meta leader, so nothing is dropped and nobody loses a lease. The
host also tells the manager which servers it cannot reach, so `catena status` names it, where it used to say nothing. In
single runs on a busy machine, healthy hosts that appended to the same log waited 1.1 s, once. A healthy host that
opened a file with buffered writes waited under a second.

## Measurements

    catena lab up DIR --mounts 3
    for server in 0 1 2 3 4 5; do catena lab cut DIR mount-1 --from storage-$server; done

One run each, on a shared machine at a load of about 150 on 32 cores. The cut was never healed.

| Mount 1 | The other mounts | Before | After |
|---|---|---|---|
| Appends 600,000 bytes to a log | Append 100 bytes and `fsync`, in a loop | Still waiting after 35 s | 1.1 s at most |
| Writes 1, 64 or 512 MiB to a new file, and does not sync | Open it, overwrite nine bytes and `fsync` | Still waiting after 20 s | 0.7, 0.4 and 0.8 s |

The status named a cut-off host that was reading after 5.6 s. In `catena-test chaos DIR --faults split --on mount`, half of a mount's splits from storage are now from
every server, and other hosts may stall for 6 s at most. With `--overlap 1 --seconds 70 --seed 3` their longest call took 0.93 s, and 231,491 calls showed no violation.

## The options

Only the last was built. The verdicts on the others are reasoned.

| Option | Verdict |
|---|---|
| Treat the host as lost after a few seconds | It drops acknowledged writes of a host that is alive and has answered every recall. If the servers are at fault, every writer is lost at once |
| Let the host hand a large append to meta, to be written like a small one | It cures appends only. Buffered writes would need a second mechanism |
| Tunnel the host's connections through meta | It covers reads too. But one cut-off rack of loaders would then fill the link that every lease depends on |
| **Relay single chunk writes** | Chosen. It sits below appends, write-behind and shared writes, and none of them had to change |

## How it works

A write whose head is silent has the chain's other members probed. Once all have stopped answering, the client asks meta to ping the head, and then sends
the write. If the servers really are down the ping fails, so no bytes are wasted, and a host asks only twice a second.

Meta makes one attempt and returns the server's answer. The request keeps the client's identity, sequence number and epoch, so retries and fences work as before,
even if a direct attempt and a relayed one both arrive. The server sees meta's credentials, so meta checks the client's scope, takes the server's address from its own table,
and refuses a write whose bytes are not exactly as long as its patch. Surplus bytes would be read as a second request.

Our first version relayed only writes. But a flush can wait for a read: of the bytes between scattered overwrites, of a last chunk that is being copied, or by
the owner's own application. So an owner's reads are relayed too.

A host has four chunks in the relay at a time, and a meta leader 24.

## What is left

- The cut-off host's other reads wait until the cut ends. No other host waits for them, unless the application holds a lock meanwhile.
- A recall takes as long as meta's link needs for the buffered bytes. Many cut-off hosts that write a checkpoint share that link, and their appends get no priority.
- A host that is cut off from the managers too learns of no chain changes. It then depends on the chains that it knows keeping their heads.
- A host is named only while it tries to use the servers.
- Hosts with limited credentials are relayed, but the manager takes no reports from them, so the status does not name them.
