# Going around a poor link among saturated ones

**Summary.** Among saturated links the manager [cannot always tell which is faulty](lossy-links.md), and hosts hardly hedged there. With 32 chunks in flight from each host a healthy write took up to 8 s, so a late one could not stand out within 6 s.
A host now sends only as many chunks as cross a link in half a second, and always hedges a read or a new chunk that is unusually late after 1.5 s. **Overwrites still miss the 6 s**, because they must cross their chunk's chain.

**State.** This entry describes commit `3c45cc8b`, where its figures were measured. The hedging of reads and the avoidance of late servers are in the product. The limit for a whole host, which would replace [the one for each server](bugs/checkpoint-crowds-out-appends.md), is only in that commit.

## Options

| Option | Verdict |
|---|---|
| A finer rule in the manager | [Tried before](bugs/some-partial-faults-stall-without-limit.md). Healthy links differ by as much as a faulty one. |
| A limit for each server, of one chunk at least | What we had. A host still sent at least as many chunks as there are servers, and they chose their chains long before they left. |
| **One limit for the host, as the number of its sender threads** | Chosen. A chunk chooses its chain as it leaves, and a hedge waits for nothing. Files take turns, and a file's only send has threads of its own. |
| Servers send one large write at a time after a batch of appends | Removed, since it [gained nothing by itself](appends-on-full-links.md#the-link-itself). Cut-through now goes on over a full link while there is a permit. Neither change was measured alone. |
| Move an overwritten chunk to another chain | Not built. It is the next step. |

## Measurements

`testing/measure/poor-link --seconds 8`: six servers at 400 Mbit/s, on four cores of a machine at a load of 100 to 170. **One run each**, of an earlier form of the code, which began a burst with four chunks and had no threads for a file's only send.
Cells are seconds, before and after. Every byte was right.

| Fault | Whole read | Synced append | New chunk | Overwrite | Checkpoint |
|---|---|---|---|---|---|
| None | 1.3, 1.0 | 0.7, 0.7 | 8.0, 2.6 | 4.5, 2.6 | 17.5, 17.2 |
| A tenth of the rate | 1.6, 2.1 | 1.1, 1.0 | 11.6, 6.1 | 6.8, 6.2 | 19.2, 27.8 |
| A hundredth | 1.6, 1.3 | 0.6, 4.2 | 8.9, 4.6 | 6.7, 6.7 | 19.5, 27.8 |
| 16% loss | 1.6, 1.5 | 0.8, 0.8 | 8.8, 4.6 | 9.3, 12.2 | 20.6, 19.8 |

**The cost:** beside a slow link the checkpoint took 45% longer. We suppose that late writes fill a small window, but have not traced it.

## Wrong guesses

- *A server that does not read has a slow drive, so the network has room.* A slow network closes the window too, for moments. Only a second of that now counts.
- *The first tick sets the limit soon enough.* A mount that was written to within 100 ms of its start flooded the network.
- *Fewer chunks would shorten an append on one shared queue of 48 Mbit/s.* That earlier form gave 3.2 to 19.8 s, against 3.7 to 10.1 s. The manager's trials add dozens of connections there.
- *A short file would be quick on that queue, now that it waits behind none of its host's chunks.* A test of one file of 200 kB beside a checkpoint still took 46 s in all. We have not traced that, and did not keep the test.

A review found that with a window of two, two chunks that waited for room or for meta held up all of a host's other large writes. Senders that are sending nothing no longer count against the window.
