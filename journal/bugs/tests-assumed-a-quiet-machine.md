# Some tests assumed a quiet machine

**Status:** fixed. **Kind:** faulty test. **Area:** other.

**How it showed.** With 15 runnable threads for each core, `test_a_mapping_and_another_hosts_writes_both_make_progress[stores]` failed in every run.
The other faults were found by reading, and the first of them was then shown by adding a failover to the set-up.

**Found by.** A test that failed on a busy machine, and then a reading of the tests.

**Cause.** That test gave 100 writes 40 s. Each waits while the kernel writes back up to 2,048 pages, one after another, so the limit measured how quickly the machine wakes a thread. Besides:

- The tests of old copies of etcd counted every term in which a meta server had led, so a failover during their set-up passed for serving the old copy.
- They also failed if no manager led within the 5 s for which one `catena status` waits.
- The tests of remounts sent `SIGSTOP`, and went on before the process had stopped.
- The test of a stalled slice hung if its three `catena lab pause` commands outlasted the second for which its file is shared. Added delays showed that.
- The expected failure of a schedule had 6 s by the clock to kill the hosts, and could pass if it took longer.

**Fix.** The first test now limits drops by the number of their write-backs. It keeps its 40 s for all other time, and for the mappings' first pass.
The 40 s also cover the drops, less the time for which the mount's threads have waited for a core, so slow write-backs still fail on a quiet machine.
The test of a shared checkpoint that fills the cluster once took over its 240 s, and now discounts such waits too.
The others look only at what was logged after the power cut, wait for the condition that they had assumed, or repeat a set-up that was too slow.

**Test.** Those tests, in `testing/regressions/test_mapped_stores.py`, `testing/regressions/test_old_stores.py`, `testing/regressions/test_mount_recovery.py`, `testing/regressions/test_stalled_calls.py` and `testing/regressions/test_snapshot_limits.py`.
