# `lseek` can show a size before other hosts have it

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Four hosts appended to a log, with no fault. One host's `lseek` to the end gave a size, and another's later `sendfile` reported the end of the file below it, in 7 of 4,865 rounds and 15 of 7,333. With `fstat`, `pread`, `sendfile` or `copy_file_range` in place of `lseek`, it never did. 0.4.0 has the bug too.

**Found by.** An outside record of clients' calls, checked against the promises.

**Cause.** `Sizes::seek` waited until the other followers had the size that it fetched, but the kernel answers `lseek` from its own size. A notice, a read or a `stat` could raise that before the caller woke.

**Fix.** If another host follows the file, the call pins the kernel's size, and waits until the other followers have that size (`mount/src/adapter/sizes/seeks.rs`). A raise waits for the pinned caller to return.
It breaks the pin after 2 ms if the call is still waiting for meta, because two seeking hosts could otherwise hold up each other's rounds. The call then pins the new size.

**Cost.** Appends pay nothing unless a host seeks. An `lseek` that a raise has overtaken makes one more call to meta.
A seeker that is short of processor time delays them: two at nice 19, on three busy cores, cut a log's appends from 396 to 476 a second to 215 to 281, in three runs each.
Four hosts appended while a fifth sought in a loop, in three alternating runs of test builds on three cores of a busy machine. They made 266, 355 and 314 appends a second before, and 287, 420 and 463 after, which is within the noise.
The sixth host's kernel lacked the size after 73 of 4,234 calls before, and after none of 3,767 with the fix.

**Still open.** A raise waits 250 ms at most for a caller that gets no core, since a reader could otherwise stop a log's writers. And after 32 broken pins the call is answered all the same.
`FIONREAD` shows a raised size early too, with no request.

**Test.** `test_an_lseek_that_a_raise_overtakes_waits_until_other_hosts_have_that_size` in `testing/regressions/test_seen_sizes.py`. `test_sendfile_reaches_the_end_that_another_hosts_lseek_has_given` there can still fail on a starved host.
