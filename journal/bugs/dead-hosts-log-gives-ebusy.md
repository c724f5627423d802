# A shared log gave `EBUSY` after one of its writers had died

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host had read a log, which was then emptied and appended to. After a writer's death, `cat` and `ls -l` on that host failed for minutes.

**Found by.** Tests of real programs beside faults, on a lab.

**Cause.** To lower the kernel's size, the mount asked meta in the way that spares a silent writer, and passed the refusal on.

**Fix.** It uses the published attributes then.

**Test.** `test_a_shared_log_can_be_read_after_one_of_its_writers_has_died` in `testing/regressions/test_silent_hosts.py`.
