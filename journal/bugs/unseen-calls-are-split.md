# A split call that the mount cannot see is atomic only request by request

**Status:** partly fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Another host read a chunk that had part of a 32-bit program's write. It is what [joining split calls](../split-calls.md) leaves.

**Found by.** Reading the kernel's source for that design.

**Cause.** A request has its own offset and size, and nothing about its call (`fuse_write_args_fill` and the loop in `fuse_direct_io`; `fs/fuse/file.c:1081` and `1645` in Debian's 6.12.124).
The mount reads the call from `/proc`, or finds its other requests in the queue. Neither works for these:

| Call | Why |
|---|---|
| io_uring without `O_DIRECT`, on Linux 6.12 and earlier | A worker sends one part at a time, and makes no system call. Its ring entry may have been reused. An append that the entry shows to be split fails with `EMSGSIZE`. |
| `sendfile` and `splice`, and the calls of the kernel itself | `/proc` shows no read or write that fits the request. |
| An asynchronous read or overwrite, while the host has 1,536 such requests in flight | The kernel sends no further part until one has been answered (`fs/fuse/dev.c:125`). An append waits for room, and fails after 30 s. |
| Before Linux 6.13, an asynchronous vector whose segments average under a page, unless it extends the file | Its parts look like short calls. Waiting for a next part would delay each short asynchronous call by up to 20 ms. |

The mount receives each of these requests, and could delay or refuse those that may be parts. It does so only for the appends named above.

**Fix.** `fuse/compat.rs` translates the calls of 32-bit programs, which `/proc` shows with other numbers and layouts. If the registers could be such a call's, the instruction that made the call decides.

**Test.** `test_a_32_bit_writer_that_waits_for_its_buffer_shows_no_part_of_a_chunk` in `testing/regressions/test_split_calls.py`, and
`test_a_split_append_through_a_ring_is_stored_whole_or_refused` in `test_inspected_callers.py`, which `make test-kernels` runs.
`test_an_asynchronous_vector_of_tiny_segments_gets_one_version` in `test_split_reads.py` is expected to fail.
