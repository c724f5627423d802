# Killing a process can leave part of an overwrite that an io_uring worker was submitting

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A process was killed while a ring's worker waited for a page of its buffer. The file then had the first bytes of the write, and the chunk stayed torn. Appends are not affected, because their worker waits.

**Found by.** A variant of the test for [killed writers](killed-writer-left-part-of-a-write.md).

**Cause.** The kernel sends the pages that it has. The worker is gone before the mount can see its signal, and the request does not name its process.

**Fix.** The write of a thread that is gone is refused while any process of its user is being killed. By itself that failed 19 runs of 20, because the process had ended by then.
It works now that [an exit waits for the process's writes](killed-ring-write-lands-late.md).

**Test.** `test_an_asynchronous_writer_that_is_killed_while_it_waits_for_its_buffer_leaves_nothing` in `testing/regressions/test_split_outcomes.py`.
