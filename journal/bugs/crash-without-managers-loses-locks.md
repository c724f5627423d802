# A mount that crashes while the managers are down loses its locks

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** One host held an `flock`, and another waited for it. The only manager was killed, and then the holder's serving process. The other host had the lock within 15 s, although meta was up throughout.
When the manager returned, the first host's descriptor gave `EIO`, so nothing was silently wrong.

**Found by.** An outside tester of the metadata service.

**Cause.** A new serving process needs a manager for the chain table and for meta's address, before it joins. So it is silent towards meta, which lets the old session expire.

**Fix.** None has been built. Meta could let no session expire while it reaches no manager itself. But a dead host would then block its files without limit whenever meta is cut off from the managers, or they are overloaded.
The better fix is to keep meta's addresses in the recovery table, and to join without the chain table. Every holder of a lease now relies on having that table.

**Test.** `test_a_lock_outlives_a_crash_while_the_managers_are_down` in `testing/regressions/test_mount_recovery.py` is expected to fail.
