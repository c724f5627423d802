# A test stopped a standby that had just won the election

**Status:** fixed. **Kind:** faulty test. **Area:** other.

**How it showed.** `test_a_standby_asks_the_witnesses_however_quickly_etcd_has_restarted` hung once, in the `mkdir` of its set-up. One meta server had only logged that it stood by, and the other was waiting for a manager.

**Found by.** CI.

**Cause.** The test kills the managers, and stalls etcd to copy its disks. The standby can then win the election, and the test stopped it before it had logged that. The deposed leader needs a manager before it leads again, so nobody led.
That order is inferred from the logs. Forcing it gave the same hang and the same logs on 0.4.0; one try on 0.5.0 did not hang.

**Wrong guesses.** Neither a longer stall of etcd nor a complete takeover without managers gave the hang.

**Fix.** The standby is stopped before the managers are killed and the disks are copied. A second test with that set-up does likewise. Their checks are the same.

**Test.** `test_a_standby_asks_the_witnesses_however_quickly_etcd_has_restarted` in `testing/regressions/test_old_stores.py`.
