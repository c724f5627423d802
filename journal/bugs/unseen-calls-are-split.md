# Split calls of 32-bit programs, and those that met a full queue, were atomic only request by request

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Another host read a chunk that had part of a 32-bit program's write. It is what [joining split calls](../split-calls.md) left.

**Found by.** Reading the kernel's source for that design.

**Cause and fix.** A request says nothing about its call. The mount reads the call from `/proc`, or finds its other requests in the queue. Neither worked for these:

| Call | Cause | Fix |
|---|---|---|
| A 32-bit program's | `/proc` shows other numbers and layouts, and does not say so. | `fuse/compat.rs` translates them. If the registers could be a 32-bit call's, the instruction that made the call decides. |
| An asynchronous read or overwrite, while the host has 1,536 such requests in flight | The kernel sends no further part until a request has been answered (`fs/fuse/dev.c:125` in Debian's 6.12.124), and the mount served the parts that it had. | It serves only parts that complete a chunk or their call, which makes room. The others wait, and fail with `EIO` after 30 s. That takes 1.5 GiB of unfinished calls, none aligned to a chunk. |
| Before Linux 6.13, a buffered append through io_uring with `RWF_APPEND`, or whose entry had been reused | Only an entry that showed a split `O_APPEND` write had it refused. | These fail with `EMSGSIZE` too, if they fill a request. |

Three other kinds of call [are split on a local disk too](some-calls-are-split-on-any-disk.md).

**Test.** `testing/regressions/test_unusual_split_calls.py`, and `test_a_split_append_through_a_ring_is_stored_whole_or_refused` in `test_inspected_callers.py`, which `make test-kernels` runs.
