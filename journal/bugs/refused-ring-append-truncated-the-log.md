# A refused append through io_uring truncated the log

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** An append of 24 MiB through io_uring, from a mapping with `MADV_RANDOM` that had not been read, gave `EMSGSIZE`. The log was cut back to its size at that host's `open`, and lost another host's synced records.

**Found by.** A test of split appends from unread memory, on a lab.

**Cause.** The worker's wait for one page looks in `wchan` like an older kernel's synchronous write, so the first part was refused. That path did not record the failure. The second part was served alone,
and the mount counted it into the kernel's size, which the kernel did not. The kernel's own truncate then had a size that the mount did not suspect.

**Fix.** Every failed part takes [one path](../split-outcomes.md), which fails the call's other parts and records the failure. The thread's kernel stack tells the two waits apart.
Before it obeys a truncate through a descriptor, the mount also asks the kernel for its size, and a caller's `ftruncate` counts as evidence only for the size in its arguments.

**Cost.** Each `ftruncate` costs a thread and a `statx`.

**Test.** `test_a_ring_append_that_waits_for_single_pages_cuts_nothing_off` in `testing/regressions/test_split_outcomes.py`.
