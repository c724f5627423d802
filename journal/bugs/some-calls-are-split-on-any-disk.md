# `sendfile`, buffered io_uring and long asynchronous vectors are atomic only piece by piece

**Status:** not a bug. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A reader can see the start of one of these writes without its end, inside one chunk. One of these reads can see two versions of a chunk, and two overlapping writes can each leave a part.

**Found by.** Reading the kernel's source for [joining split calls](../split-calls.md).

**Cause.** The kernel makes several transfers of each, on ext4 as on a mount. A request has its own offset and size, and nothing about its call
(`fuse_read_args_fill` and `fuse_write_args_fill`, `fs/fuse/file.c:652` and `1081`). Lines are those of Debian's 6.12.124.

| Call | A piece | Why the mount cannot join the pieces |
|---|---|---|
| `sendfile` and `splice` into a file | What a pipe holds | Each piece is a write of its own (the loop at `fs/splice.c:1091`), and the next may never come. The kernel's own transfers, as for a loop device, have no call at all. |
| Before Linux 6.13, a read or overwrite through io_uring without `O_DIRECT` | 256 pages | A worker sends one piece at a time (`fs/fuse/file.c:1714` and `1736`), and makes no system call. Its ring entry may describe another call by then. |
| Before Linux 6.13, an asynchronous vector whose segments average under a page, unless it extends the file | 256 segments (`fs/fuse/file.c:1539`) | Each piece is exactly the request of an ordinary short call. |

A local disk has each of those effects:

| Call | A reader sees a part | Two writes mix |
|---|---|---|
| `sendfile` | ext4 | Any file system, since no lock is kept between the pieces |
| io_uring without `O_DIRECT` | ext4, whose buffered reads take no lock (`fs/ext4/file.c:149`) | XFS: io_uring itself writes what needs no wait, and leaves the rest to a worker, as a second write (`io_uring/rw.c:1121`). It divides reads likewise, on every file system (line 916) |
| An asynchronous vector with `O_DIRECT` | ext4 | ext4, whose direct overwrites share the inode lock (`fs/ext4/file.c:537`) |

So no program can count on more from these calls, and refusing them would break programs that work on a local disk. Delaying a piece would delay the ordinary calls that look the same.
[Semantics](../../docs/semantics.md#the-kernels-limits) names the three.

**Test.** The last four in `testing/regressions/test_unusual_split_calls.py`. Three run on a mount and on a local disk, and one shows writes that mix on ext4.
Commit `397416dc` has a test for XFS, on which the writes mixed in 9 runs of 20. That proves the effect, but is too uncertain to keep.
