# One request for each drive

**Summary.** Meta deleted 32 chunks at a time in any cluster, fenced 32 chains at a time, and listed every chain for each file of a lost writer.
It now sends each drive up to 64 such operations in one request, to 64 drives at once, and sweeps up to 1,024 files together.
On one machine the full fleet deleted 15,000 chunks a second, and a dead rack's files were usable after 24 s. The targets are 30,000 and 13 s.

**State.** This entry describes commit `3c45cc8b`, where its figures were measured. The part of the storage servers and the chunk client is in the product, behind [the shut gate](gates.md) `RequestsForManyChains`. Meta's part is only in that commit.

| Option | Verdict |
|---|---|
| More threads in meta | Not built. Each operation would still take a lane, a thread and a sync on three drives |
| One message of the chain protocol for many chunks | Not built. It would save the most, but changes the protocol |
| **One request to the head, with ordinary writes along the chain** | Chosen. It gets one attempt. What is left goes through the old calls, which keep the retries, and serve clusters below format level 5 |

A drive stages its queued deletions and fences on one thread, with one sync.

Each figure is one run on a quiet machine of 32 cores, with data in memory and 240 servers of 12 drives. The old code was not run beside them.

| `catena-test fleet DIR` | Result | Limit |
|---|---|---|
| `--scenario deletion --clients 500 --deleted-chunks 600 --reads 1000 --writes 36 --seconds 3` | 14,958 a second. Our time limit ended the run before its audit | The machine was 95% busy, mostly with the servers' six messages for each chunk |
| `--scenario hosts` | 24.2 s, of which the lease takes 10.5 | Not traced |

Two changes followed, and were not measured at that size. A thread now sends a group's messages to each server with one system call.
And a fence that took over 5 s was always repeated, as if it had settled for one copy. It is now repeated only if it did. With 2,134 chains and two dead hosts, on four busy cores, the files had been usable after 12.2 s.
