# Killing a process left part of its `write`

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A forked worker wrote 4 MiB that it had inherited, and was killed. In 24 of 300 tries a chunk stayed torn, or the log had the first bytes of a record.

**Found by.** A test that kills writers, on a lab.

**Cause.** A fatal signal ends the kernel's slow way of pinning pages, and the kernel sends the pages that it has. The mount took that short request for a whole call.

**Fix.** The mount refuses a write whose caller has been killed, unless it has already written that part ahead. Two bytes can straddle two pages, so this applies at every size.

**Cost.** Each write reads its caller's `status` in `/proc`: see [the measurement](../split-outcomes.md#cost). A killed process's asynchronous writes that the mount has not begun are dropped, even if they are whole.

**Test.** `test_a_worker_that_is_killed_while_it_writes_inherited_memory_leaves_all_or_nothing` and
`test_an_asynchronous_writer_that_is_killed_while_it_waits_for_its_buffer_leaves_nothing` in `testing/regressions/test_split_outcomes.py`.
