# `sendfile` into a file, and a buffered io_uring call on an older kernel, are atomic only in parts

**Status:** kernel limit. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A reader saw the start of such a call's bytes without the rest of the same chunk.

**Found by.** Reading the kernel's source for [joining split calls](../split-calls.md).

**Cause.** The kernel makes several transfers of these calls, each after the one before has ended, and nothing tells the mount that another will follow.

| Call | The kernel | On ext4 |
|---|---|---|
| `sendfile` or `splice` into a file | It writes what one pipe holds at a time, and takes the inode lock anew for each (`splice_direct_to_actor` in `fs/splice.c`). | 2,629 of 4,599 reads beside such calls showed a part of one. |
| Before Linux 6.13, a read or a write through io_uring without `O_DIRECT`, of over 256 pages | A worker sends one part at a time (`fuse_direct_io`, `fs/fuse/file.c:1645` in 6.12.124), and makes no system call. Its entry may describe another call by then. | A buffered write's first pages can be read before its last are copied. |

We did not refuse every full request of such a worker, because checkpoints are saved and read that way. An append is refused with `EMSGSIZE`, unless only `RWF_APPEND` marked it and its entry has been reused.
It then returns a short count if another host appends between two parts. `O_DIRECT` avoids all of this.

**Test.** `test_sendfile_writes_what_a_pipe_holds_at_a_time` and `test_a_buffered_write_through_a_ring_shows_its_start_early_unless_it_is_asynchronous` in `testing/regressions/test_unseen_calls.py` pin both, on the local disk and on a mount.
