# A read gave `EIO` when the serving process was killed for memory

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A read that was in flight failed, where it should be served again by the new process.

**Found by.** An independent review of the mount; the previous release's documents already admitted it.

**Cause.** The kernel takes a request off its list before it copies the reply. If the OOM killer has already freed the reply's memory, the copy fails
and ends the request.

**Fix.** All of a serving process's buffers lie in one shared mapping, which the OOM killer does not unmap, and any other reply is first copied to a
buffer. The copy also fails if a page of the reply has been swapped out, since the kernel serves no page fault of a killed process. So the
mapping is of a file in a private tmpfs with `noswap`.

Still open: that needs root and Linux 6.4, and no limit on the size of files. Any other mount uses memory that can be swapped out, and `mlock` would need a
privilege too. The kernel also unmaps a page for a moment to move it, or to sample it for NUMA balancing. A kill at that moment should have the same effect, which we have not shown.
With `noswap` in force, a read has still failed once in some 950 kills, on a very busy machine. We have not traced that failure.

**Cost.** One more copy of each reply that is not file data. A mount's cache counts as shared memory, is never swapped out, has huge pages only from Linux 6.1, and is freed only when
the killed process exits. The process reserves 8 TiB of addresses; where that is refused, it warns and works as before. The processor time of reads and
writes did not change by more than the noise of a busy machine, about 25%. Nor did that of `stat`. In six alternating runs of 15,000 calls, the serving process used
103, 138, 179, 191, 181 and 181 µs for each with the shared mapping, and 101, 143, 195, 205, 197 and 164 µs without it. That was one test build on an overloaded
machine, with the mapping refused by a limit on addresses. An earlier rise of 35 to 110% is as large as the spread between these runs, and did not repeat.

**Test.** The three tests named `test_reads_are_served_again_after_a_kill_...` in `testing/regressions/test_mount_recovery.py`. The last two are expected to fail sometimes, the second only rarely.
`test_the_mounts_buffers_cannot_be_swapped_out` has no race, and must pass.
