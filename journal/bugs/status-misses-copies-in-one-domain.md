# The status is healthy with all of a chain's copies in one failure domain

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** The servers got their `domain` after the first start, and were rebooted. Every chain then had three copies in one domain, and `catena status --strict` said healthy.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** Domains are compared only when a member is placed (`manager/src/planner/reconcile.rs`).

**Fix.** The status warns of chains with several members in one domain. The manager already moved them where it could.

**Cost.** One more pass over the chains for each status.

**Test.** `test_the_status_warns_if_all_copies_have_come_to_share_a_failure_domain` in `testing/regressions/test_false_health.py`.
