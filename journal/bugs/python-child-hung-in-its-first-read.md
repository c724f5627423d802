# Python: a forked child could hang in its first read

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A program forked while another of its threads made the process's first read. In 4 of 25 starts, the child's own first read never returned. The previous release has the same code.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The read proxy's socket is in the temporary directory. Python's first search for that directory holds a lock, and the child inherited the lock without its holder.

**Fix.** The package gives each child a new lock.

**Test.** `test_a_python_process_can_fork_while_another_thread_makes_its_first_read` in `testing/regressions/test_client_stalls.py`.
