# Killing a process can leave part of an overwrite that an io_uring worker was submitting

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A process was killed while a ring's worker waited for a page of its buffer. The file then had the first bytes of the write, and the chunk stayed torn. Appends are not affected, because their worker waits.

**Found by.** A variant of the test for [killed writers](killed-writer-left-part-of-a-write.md).

**Cause.** The kernel sends the pages that it has. The worker is gone before the mount can see its signal, and the request does not name its process.

**Fix.** One was tried: refuse the write of a thread that is gone while any process of its user is being killed. The test still failed in 19 runs of 20, probably because the process had ended by then.
That needs an exit's `FLUSH` to wait for the process's writes.

**Test.** `test_an_asynchronous_writer_that_is_killed_while_it_waits_for_its_buffer_leaves_nothing` in `testing/regressions/test_split_outcomes.py`. Its overwrite through a ring is expected to fail.
