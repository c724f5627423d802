# A read that was slow to submit tore a chunk, or ended where the file never did

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With no fault. `io_submit` read 256 MiB into untouched memory while another host rewrote whole chunks, and about a quarter of the reads had a chunk of two writes.
So did a read beside a sibling's `mprotect`. Beside an append, a read ended at a multiple of 16 MiB that had never been the file's size.

**Found by.** `test_cut_reads.py` and `test_split_calls.py`, which failed now and then, and an outside test that made those failures certain.

**Cause.** The mount took two guesses for proof that a thread had sent all the parts of its call.

- It had run for 20 ms without sleeping. But pinning 16 MiB of untouched memory takes 11 to 19 ms on the test machine.
- It was blocked in a function whose name was on no list. But pinning also waits for the process's memory map.

**Fix.** Run time counts only while the thread has no page faults, or runs its own code (`fuse/computation.rs`). A blocked thread is still submitting if its kernel stack has `fuse_direct_IO`.
For a long read the verdict is no longer trusted at all: unless the thread is seen asleep, the read leaves a seam, so that a further part gets the same version of the chunk or `EAGAIN`.
So a request waits for 100 ms of its thread's run time at most. A reader of the first fix saw that it would otherwise wait for as long as that thread kept allocating memory.

**Cost.** A thread that never sleeps, and begins a read of 16 MiB where its last one ended inside a chunk, fetches the start of that chunk again. It gets `EAGAIN` if those bytes have changed.

**What is still a guess.** A survey and a split write rely on the better verdict, which a hypervisor could defeat by stalling one fault for 20 ms. So could a write whose buffer takes over 100 ms to fault in.
A write cannot leave a seam: its answered bytes are visible. Holding its last chunk until the thread sleeps would hang a program that polls for the completion.

**Test.** None for what remains, since no test can make a hypervisor stall one page fault. For the fix: `test_a_read_that_is_slow_to_submit_gets_whole_chunks` and `test_a_read_that_is_slow_to_submit_ends_where_the_file_did`, in `testing/regressions/test_slow_submissions.py`.
