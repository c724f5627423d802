# `FIONREAD` shows a size that is only buffered on another host

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts wrote slices of a checkpoint that a third had open for reading. Its `FIONREAD` gave 50 MiB. One writer died, and the file had 36 MiB. With `fstat` in place of `FIONREAD`, the file kept its 50 MiB. 0.4.0 has the bug too.

**Found by.** An outside test of sizes under faults.

**Cause.** Writes under range leases raise the readers' kernels to the buffered size, so that no read ends early. `FIONREAD` gives the kernel's size with no request, so nothing makes that size durable first.

**Fix.** None has landed. In one attempt, a follower that had the file open only for reading ignored the buffered size in a notice, and fetched the size with `getattr_if_heard` (`answer_notice` in `mount/src/adapter/sizes/following.rs`).
In one run, the reader saw 52 MiB and the file kept them, where it had kept 36 MiB. But each extending write beside a reader then needs the drives, which is [an earlier bug](followed-slice-waited-for-the-drives.md).
Two writers of 1 MiB blocks made 15, 36 and 17 MiB/s, against 26, 41 and 42, on overloaded cores. And a host that also writes the file would still see the buffered size.

**Left to try.** That change, once it has been timed on a quiet machine and has passed the other tests.

**Test.** `test_fionread_shows_no_size_that_a_writers_death_takes_back` in `testing/regressions/test_seen_sizes.py`.
