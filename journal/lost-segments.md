# Large writes that stall on a healthy network

**Summary.** On separate machines with an MTU of 60,000 and no fault, 14 of 501 writes of 4 MB or more stalled for 0.7
to 2.1 s, which never happened on loopback. That network drops packets in bursts, and three timers turned a drop into a
stall: TCP's minimum retransmission timeout of 200 ms, our connect timeout, and our limit on a silent sender. Now
sockets retransmit after 50 ms, a late connection is also tried on a second socket, and a server keeps a silent sender's
write unless another write needs the memory. With 2% of packets lost, the p99 of a large write and its `fsync` fell from
0.63-0.64 s to 0.38-0.48 s (two runs each). With no added loss the difference is within the noise of our runs, in which
the stalls were rarer than first reported.

## Finding it

Four storage servers of 2 cores, and one machine of 4 with the manager, meta and two mounts, all on Linux 7.3 and connected by tunnels. Writers
made writes of 4 to 8 MiB among small ones, each followed by `fsync`. We sampled `ss -tinom` on every machine, and compared `nstat` before and after.

| Guess | Evidence | Verdict |
|---|---|---|
| The receive window closes, or jumbo segments overrun socket memory | No pruned or collapsed queue and no receive drop; at most one zero window on a machine in a run; stalled senders had windows of 3 MB or more | Wrong |
| The end of a write is lost | The client retransmitted 1 to 3.5% of the bytes on the lanes that we caught. Stalled lanes had `unacked:1` or 2 and a timer of about 230 ms, or `backoff:1` and 470 ms | **Right.** A 4 MiB chunk is only 70 segments, and nothing follows the last to reveal its loss. Two losses in a row make 0.7 s, and three 1.65 s |
| Our own timers | One stall of 0.82 s came with `a parcel was lost ... timed out` on a new lane | **Right.** A connection attempt that got no answer cost 500 ms, and then the write waited for the chain's next probe |

One writer saw no stall of 0.7 s in 152 large writes, four saw one in 626, and ten saw two in 1,092.

## Changes

- `TCP_RTO_MIN_US` is 50 ms, just above a peer's delayed acknowledgement. It needs Linux 6.15. On older kernels, set `rto_min 50ms` on the route.
- A connection that has no answer after 60 ms, and after 250, is also tried on a new socket. The first to answer is used.
- A server dropped a write after one silent second, and the client then started it again from the first byte. Now it does so only if another
  write is waiting for that memory, and otherwise after 15 s. This change came after the runs below.

Runs of 20 s, alternating. Ten writers saturate the client's machine, which sets the median.

| | Code | Large writes | Median, s | p99, s | Longest, s | Over 0.7 s |
|---|---|---|---|---|---|---|
| Ten writers | `c411024` | 710, 663 | 0.21, 0.23 | 0.60, 0.79 | 0.69, 1.18 | 0, 11 |
| | New timers | 672, 722, 701 | 0.23, 0.21, 0.22 | 0.64, 0.57, 0.57 | 0.74, 0.69, 0.78 | 3, 0, 2 |
| Four writers, 2% loss | `c411024` | 292, 302 | 0.18, 0.19 | 0.64, 0.63 | 0.76, 0.70 | 1, 0 |
| | New timers | 347, 373 | 0.18, 0.17 | 0.38, 0.48 | 0.46, 0.54 | 0, 0 |

## Congestion control

Every socket used to be set to CUBIC, which overrode a site's choice of, say, DCTCP. Now the machine's own algorithm applies, and `--congestion-control`
chooses another for a storage server or a mount. One exception remains: without that flag, CUBIC replaces BBR, which costs a third of the read rate.

## A host on a slow, lossy link

Under `catena lab cut DIR mount-0 --mbit 10`, which drops what exceeds that rate, a write of 16 MiB and its `fsync` had not finished after 50 s. The link
needs 13. Servers dropped each chunk after a silent second, as above. With that changed it still did not finish in 45 s: the client hedged each of its four
chunks twice, and so tripled the bytes. Its pings are small and pass such a link at once, so it did not take the link for full.

Now three or more writes to healthy chains, of which none has finished, are not hedged, and the first to finish sets the pace for the rest. The write takes 12.4, 12.4 and 12.5 s.
One or two chunks alone on such a link are still hedged.
