# An `RWF_NOAPPEND` write is appended

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An asynchronous or hidden write with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, succeeded, but its bytes were at
the end of the file.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** FUSE omits the flag, and the mount took every write on such a descriptor for an append unless it found the caller's request. An `io_submit` that has returned cannot be found.

**Fix.** The mount [knows the kernel's size](../settled-sizes.md), and a write at any other offset is no append. For a write at that size it inspects the caller's system call, control blocks and rings.

That first fix still trusted any ring's write whose worker held the inode lock, which it does whenever the write *ends* past the size. Checking this proof showed that such a write was appended
from any offset, even on a single host. It must now begin at the kernel's size too.

**What is left to the kernel.** A write is taken for an append if it comes through an io_uring entry that the program has already reused, on a descriptor with `O_APPEND`,
exactly at the remembered end of a file whose size another host has changed. The mount then gets the same request as for an append, and no trace of the flag is left outside the kernel. In Linux 6.12.124:

- `io_uring/rw.c:291` copies the flag out of the entry at submission, and `include/linux/fs.h:3649` only clears `IOCB_APPEND` for it.
- `fuse_write_flags` (`fs/fuse/file.c:1105`, and line 1180 in 7.3.11) sends the descriptor's flags, `iocb->ki_filp->f_flags`, and not the call's.
- FUSE reads `IOCB_APPEND` once, to choose the inode's lock (`fs/fuse/file.c:1378`). A write at the size takes the same exclusive lock (line 1386).
- The ring's `fdinfo` lists only entries that have not been submitted (`io_uring/fdinfo.c:91`).
- No answer makes the kernel send a worker's write again (`io_uring/rw.c:430`, `io_uring/io_uring.c:1927`). So the mount cannot change the size and watch whether the offset follows.
- Before a worker gets the write, io_uring polls the file from the submitting thread (`io_uring/rw.c:43`), and a mount that served `POLL` could read the entry then.
  But `IOSQE_ASYNC` skips that poll (`io_uring/io_uring.c:2133` and `2253`), and every other buffered write would poll up to 128 times (`io_uring/poll.c:725`).

So the mount sees an ordinary append, and never this call. Any refusal would [refuse ordinary appends](ring-append-was-refused.md) equally: it failed 24 to 43% of them. Waiting does not help either, since the other host's record is already at that offset.

**Test.** `testing/regressions/test_hidden_append_flag.py` pins the limit with a FUSE server of its own. For the fix, the tests with `noappend` in their names in `test_inspected_callers.py`,
and `test_an_asynchronous_write_is_not_taken_for_a_later_append_of_the_same_bytes`.
