# A test restarted etcd before the old process had ended

**Status:** fixed. **Kind:** faulty test. **Area:** other.

**How it showed.** `test_a_standby_asks_the_witnesses_however_quickly_etcd_has_restarted` failed once in CI with "the old copy is not refused", and 4 times in 45 on a busy machine.
The members of etcd that it had restarted had exited with "address already in use".

**Found by.** CI.

**Cause.** The harness took a node to have ended once its main thread had. A killed process keeps its ports until its last thread has ended, and that thread may be waiting for the disk or for a core.
Catena was not at fault, and `catena lab` already counted the threads.

**Fix.** `Lab.is_running` counts the threads too. The test also checks, as part of its set-up, that every member serves again.

**Test.** `test_a_node_runs_until_its_last_thread_has_ended` in `testing/regressions/test_harness.py`.
