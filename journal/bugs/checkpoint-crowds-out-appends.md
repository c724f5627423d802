# A host's checkpoint crowded appends out of a slow network

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** While one host wrote a checkpoint over a network of 48 Mbit/s, an append of 400 kB took from 12 s to over 30 s to become durable. Alone it takes half a second.

**Found by.** Not recorded.

**Cause.** TCP shares a link equally among connections, and the host sent 32 chunks at once. The servers' [limit on large writes](../appends-on-full-links.md#the-link-itself) cannot hold back what a host has already sent.

**Fix.** A host sends each server only as many whole chunks at once as arrive there in a second (`chunk-client/src/link_permits.rs`). A burst begins with one. Such appends now take 2 to 6 s, but the first two of
a checkpoint 6 to 11 s, so [the target can still be missed](some-stalls-exceed-their-targets.md). With a fixed limit of two chunks they took 4 to 14 s.

**Cost.** None that we could measure for large checkpoints. The first chunk of a burst goes to each server alone, which may have slowed the small one.
The first two rows are alternating runs on eight cores with the data in memory. The others are single runs of `testing/measure/full-links`.

| Checkpoint | Before, s | After, s |
|---|--:|--:|
| 1 GiB, three servers, no limit on the links | 0.97, 0.87, 0.84 | 0.88, 0.93, 0.79 |
| 256 MiB from one thread, after a pause | 0.47, 0.38, 0.32 | 0.54, 0.49, 0.31 |
| 1 GiB, three servers and one host at 1 Gbit/s | 12.2 | 11.9 |
| 256 MiB, the same at 200 Mbit/s | 18.6 | 17.5 |
| 384 MiB, six servers and four hosts at 200 Mbit/s | 14.6 | 13.4 |

**Test.** `test_a_host_sends_few_chunks_at_once_over_a_slow_network` in `testing/regressions/test_stall_targets.py`, and the unit tests in `link_permits.rs`.
