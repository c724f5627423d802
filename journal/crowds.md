# When all hosts read one file

**Summary.** Hosts that restored one file in step used about half of 32 servers' capped links. Each read 16 MiB ahead, so all were on the same four chains, and mostly at each chunk's home.
A server now says how many readers have wanted a block at once. A host that meets such a *crowd* on a slow link reads 96 MiB ahead, from all members. The restore uses 90-92% of the links.

**State.** All of this is in the product. The figures were measured at commit `3c45cc8b`, unless a section says otherwise.

## The result

`testing/measure/restores --mbit 480 --mib 768 same-order`: 32 servers and 32 hosts on one quiet machine of 32 cores, three times in turn. Every byte is compared. Nearly all come from the servers' caches.

| | `0bc7dfc2` | With crowds |
|---|---|---|
| Share of the links, % | 53, 52, 54 | 92, 90, 91 |
| Bytes sent for each wanted | 1.02 | 1.00 |
| The busiest server, times its share | 1.24, 1.43, 1.23 | 1.05, 1.05, 1.04 |

The second column also has the changes of [Leaner reads](leaner-reads.md).

After the port to 0.5.0, `testing/measure/restores --servers 16 --hosts 12 --mib 256 --mbit 120 same-order` used 73% of the links, against 59% in 0.3.0. That is one run of each on four busy cores, and the new code was a debug build.
The larger trial has not been repeated.

## The steps

With `--hosts 24 --mib 384` and links of 160 Mbit/s, on four cores of an overloaded machine. Processor time hid most gains there, so we went by a chart of each link's bytes in each second.

| Step | Share, % | Busiest server | What was still wrong |
|---|---|---|---|
| Before | 52 | 1.26 | |
| A long read-ahead, no home and no hedges | 69 | 1.30 | All hosts took the first chunk from its home |
| The home turns a crowd away, and each host picks a member at random | 66, 67 | 1.15 | Four hosts finished five seconds late, with a short read-ahead. The first to reach a server meets nobody |
| A block remembers its peak of readers, and a crowd lasts while answers are slow | 71 | 1.10 | At 64 Mbit/s the first chunk took twice its time. We put that down to hedges for a faulty link, after 3 s |
| Such hedges wait 10 s in a crowd | Not run alone | | |

## Rejected, by reasoning

| Option | Why not |
|---|---|
| A long read-ahead for every stream | A few streams would take all the memory, and one that stops early would waste six times as much |
| Take slow answers alone for a crowd | Every host of a saturated cluster would leave the homes, and the servers would cache each chunk three times |

## What is left

- The first call uses one chain, since nothing shows yet that the reader will go on. With `S` servers and `C` chunks that limits the share to about `C / (C + S / 3)`: 95% above, and 82% for a file of 192 MiB.
- A host has 32 fetches in progress at most. Hosts that stayed exactly in step would thus use at most 96 servers. We have not measured 240.
- A faulty link between a host in a crowd and one server is avoided after 10 s, not 1 s. An answer that stops altogether is hedged as before.
