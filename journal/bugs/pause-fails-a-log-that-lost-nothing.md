# A host's pause fails a log that has lost nothing

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A job had a log that was wholly synced, and a lock file that it had never written. Its host paused for 15 s while another ran `ls -l`. The next append, every `fsync` and both closes gave `EIO`, which ends a Python job at its next `print`.

**Found by.** An outside test of a training job's daily life.

**Cause.** By reading: `revoke_leases` (`client/src/lease.rs`) fails the descriptors of any owner that has ever changed the file or may buffer writes, even if nothing was at risk.

**Fix.** None has been built. Fail them only if writes were at risk, a lock was lost, or meta says that another host has changed the file.

**Test.** `test_a_synced_log_goes_on_after_its_host_has_paused` in `testing/regressions/test_needless_write_errors.py` is expected to fail.
