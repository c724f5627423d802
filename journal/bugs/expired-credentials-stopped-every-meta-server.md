# Replacing expired credentials made every meta server exit

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** The expired `server.pem` was replaced on the meta servers' machines a few seconds before the managers'. Each meta server exited as
soon as it led.

**Found by.** An independent review of the control plane.

**Cause.** A meta server took any rejection by a manager for a mistake in its settings.

**Fix.** Once a manager has answered, a rejection is an outage, and the meta server waits.

**Test.** `test_a_meta_server_waits_until_the_managers_expired_credentials_are_replaced_too` in `testing/regressions/test_stuck_leaders.py`.
