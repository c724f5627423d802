# `FIONREAD` shows a size that is only buffered on another host

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts wrote slices of a checkpoint that a third had open for reading. Its `FIONREAD` gave 50 MiB. One writer died, and the file had 36 MiB. With `fstat` in place of `FIONREAD`, the file kept its 50 MiB. 0.4.0 has the bug too.

**Found by.** An outside test of sizes under faults.

**Cause.** Writes under range leases raise the readers' kernels to the buffered size, so that no read ends early. `FIONREAD` gives the kernel's size with no request, so nothing makes that size durable first.

**Fix.** None has been tried. A writer could publish its growth before each round while the file has a reader, which costs it the buffering.

**Test.** `test_fionread_shows_no_size_that_a_writers_death_takes_back` in `testing/regressions/test_seen_sizes.py`.
