# Leaner reads

**Summary.** In the training job, storage servers spent 0.73 CPU-s for each GiB. We removed the cache's vain searches, read whole pieces when no core is spare, and stopped closing the lanes of hedges' losers.
That gives 0.62. **The aim of 0.49 is missed, and p99.9 has not halved.** Most of what is left of a read is the kernel's: TCP, and submitting to the drive.
On hosts, a block's check is 2.5 to 3 times as fast with AVX-512, and read-ahead can wait in the socket.

**State.** This entry describes commit `3c45cc8b`, where its figures were measured. The changes to the storage servers and the chunk client are in the product. The hosts' part is only in that commit.

## Where a server's time went

`perf` of the servers' lane threads before the changes, under `testing/measure/from-drives --gib 1`, on four cores of a busy Zen 5.

| Percent | `read --readers 16` | `train`, with no checkpoint |
|---|---|---|
| `splice` and `vmsplice`, with loopback's delivery | 42 | 35 |
| `pread`, with the wake-up of the loop device | 23 | 15 |
| Of that, zeroing new huge pages | 3.5 | under 1 |
| Waiting for and receiving requests and receipts | 6 | 9 |
| User space | 23 | 31 |
| Of that, the cache's lookups and searches | 5 | 5 |
| Of that, copies into the cache; `malloc`; CBOR | 1; 2; 1 | 1.4; 2; 1.4 |

We had expected the cache's lock to show. It did not, so it is still one lock, which is now held for a few searches of the map. Apart from the cache, no function in user space had more than 1.5%.

## The changes

| Change | Why | What it can gain, by the profile |
|---|---|---|
| Blocks that lie together cost one lookup. Unread blocks have a list of their own, so a first read searches nothing. Other searches end at the fourth hotter block | A miss of 4 MiB made 128 lookups, and looked at up to 288 victims | 5% |
| One request to the drive for each piece, unless cores are spare | Each step of 1 MiB woke the device's thread and then the lane's | Part of 14% |
| A hedge's loser is discarded with `MSG_TRUNC` if it ends within 63 ms, and an answer that is about to end is not hedged | A closed lane cost a TLS handshake, and the buffer that it had borrowed | Part of 3.5%, and the handshakes |
| XXH3 of a whole block with AVX-512 | `twox-hash` stops at AVX2, and `xxhash-rust` chooses at compile time | Measured alone: from 32-35 GiB/s to 96-101, or 82-88 unaligned, in the processor's cache |

The first three were timed only together. One binary's runs differ by more than any of them gains.

| `from-drives --gib 4 train --seconds 8`, 32 quiet cores, in turn | `0bc7dfc2` | With these and [crowds](crowds.md) |
|---|---|---|
| Servers' CPU-s for each GiB, with the checkpoint's writes | 0.75, 0.73, 0.70 | 0.65, 0.59, 0.62 |
| All CPU-s for each GiB | 3.39, 3.07, 3.05 | 2.95, 2.73, 2.86 |
| GiB/s | 5.12, 5.32, 6.52 | 5.96, 6.72, 6.72 |
| p99.9, ms | 323, 256, 259 | 213, 281, 242 |

With `read --readers 16` on the four busy cores, the servers went from 0.33, 0.33 and 0.30 to 0.29, 0.27 and 0.28.

## Read-ahead that waits in the socket

A consumer with a small buffer wants a long range in steps. A request for each step would multiply the server's cost for each request, and a thread that fetches ahead needs a copy and two wake-ups.
So `ChunkClient::ask_ahead` only sends the request, and each later piece resumes it as its first attempt (`chunk-client/src/read/ahead.rs`). Hedges and retries are those of any piece.
Between pieces the request does not count as load, because its drive would look silent.

## Not built

| Idea | Why not |
|---|---|
| Send the receipt with the lane's next request, by `MSG_MORE` | It would save one wake-up in three, but an idle lane would keep the server's buffer until TCP's timer fired |
| Larger packets on loopback | That is a setting of the machine, and a network card segments for itself |
| One lookup in the index for each read, not two | The index had under 1%. A corpus whose index is far larger than the processor's cache may differ |
