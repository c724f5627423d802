# A slice of a followed file waited for the drives

**Status:** fixed. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** Two hosts had a checkpoint open with `O_RDWR`, and the storage servers were paused. Writes that extended the file waited for the servers, where the previous release had buffered them.
This came with [following a file's size](../followed-sizes.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A follower fetches the size that has been announced, and meta then has the buffered slices published. So meta granted no range lease past the end of a followed file.

**Fix.** If a range lease covers the end of the announced write, meta's notice has the size, and the follower fetches nothing. A truncate ends that lease first, so it cannot have come between.
If the write is dropped, meta forgets that the followers have its size, so later, smaller growth is announced again. The answer to `link` now has the exact size of a followed file, since the kernel adopts it.
The first write of a slice still goes to the drives. A follower also no longer fetches the size a second after it has given up its own lease, since it has missed nothing.

**Cost.** Such a slice can again be lost with its host, as it can without a follower, and [the other hosts then get `EIO`](healthy-host-hears-of-another-hosts-loss.md).
A follower's remembered size is then too large, as after another host's truncate. One field is new in protocol 8.

**Test.** `test_a_slice_extends_a_followed_file_without_waiting_for_the_drives` and the test after it in `testing/regressions/test_stale_kernel_state.py`.
