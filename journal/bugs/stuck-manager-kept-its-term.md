# A manager that answered nobody kept its term

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** The leading manager's standard error stopped draining. At its next log line it stopped answering, the standby never took over, and
every call waited.

**Found by.** An independent review of the control plane.

**Cause.** The planner logs under its lock. Renewals have their own thread, and never asked whether the rest of the process was working.

**Fix.** Managers, meta servers and storage servers log through a bounded queue, and stop waiting for it after 50 ms. A leader renews its term only if
it has been able to take its main lock in the last 4 s.

**Cost.** Beyond 4,096 lines, a log that does not drain loses lines.

**Test.** `test_a_manager_goes_on_answering_when_its_log_does_not_drain` in `testing/regressions/test_stuck_leaders.py`.
`a_standby_replaces_a_leader_whose_work_is_stuck` in `crates/store/src/etcd/tests.rs`.
