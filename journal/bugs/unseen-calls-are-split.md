# A split call that the mount cannot see is atomic only request by request

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Another host read a chunk that had part of a 32-bit program's write. It is what [joining split calls](../split-calls.md) leaves.

**Found by.** Reading the kernel's source for that design.

**Cause.** A request has its own offset and size, and nothing about its call (`fuse_write_args_fill` and the loop in `fuse_direct_io`; `fs/fuse/file.c:1081` and `1645` in Debian's 6.12.124).
The mount reads the call from `/proc`, or finds its other requests in the queue. Neither worked for the calls below.

**Fix.** [Late parts](../late-parts.md) has the options.

| Call | Why it was split | Now |
|---|---|---|
| A 32-bit program's | `/proc` shows other numbers and layouts. | `fuse/compat.rs` translates them. If the registers could be such a call's, the instruction that made the call decides. |
| An asynchronous overwrite, while the host has 1,536 such requests in flight | The kernel sends no further part until one has been answered (`fs/fuse/dev.c:125`). | Only whole chunks are written, which makes room. |
| An asynchronous read in the same case, or whose pages are 30 s late | The same. | The next part is checked against the bytes already given, and gets `EAGAIN` if they have changed. |
| Before Linux 6.13, an asynchronous read into segments that average under a page | Its parts look like short calls. | Short reads are gathered too. |
| Before Linux 6.13, a buffered append through a reused io_uring entry | A worker sends one part at a time, and makes no system call. | With `O_APPEND` it gives `EMSGSIZE` if it fills a request, as it already did if the entry showed it to be split. |

`sendfile` into a file, and other buffered calls through io_uring on those kernels, [are split on a local disk too](some-calls-are-split-on-any-disk.md).

**Test.** `test_a_write_whose_last_part_finds_the_kernels_queue_full_is_whole`, `test_a_read_whose_last_part_finds_the_kernels_queue_full_is_whole_or_refused` and
`test_a_call_with_more_parts_than_the_kernel_queues_goes_by_chunks` in `testing/regressions/test_unseen_calls.py`. `test_an_asynchronous_vector_of_tiny_segments_gets_one_version` in `test_split_reads.py`.
`test_a_32_bit_writer_that_waits_for_its_buffer_shows_no_part_of_a_chunk` in `test_split_calls.py`, and
`test_a_split_append_through_a_ring_is_stored_whole_or_refused` in `test_inspected_callers.py`, which `make test-kernels` runs.
