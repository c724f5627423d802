# A mount that crashes while the managers are down loses its locks

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** One host held an `flock`, and another waited for it. The only manager was killed, and then the holder's serving process. The other host had the lock within 15 s, although meta was up throughout.
When the manager returned, the first host's descriptor gave `EIO`, so nothing was silently wrong.

**Found by.** An outside tester of the metadata service.

**Cause.** A new serving process needs a manager for the chain table and for meta's address, before it joins. So it is silent towards meta, which lets the old session expire.

**Fix.** The recovery table keeps meta's addresses, and a successor that has locks joins without the chain table. It answers meta's notices and serves locks. Its other calls wait for the table.
Letting no session expire while meta reaches no manager was rejected: a dead host would then block its files for the whole outage.

**Cost.** If that host has stores that are not written back, other hosts that use the file wait until it reaches a manager. Before, they waited 10 s, and the stores were lost.

**Test.** `test_a_lock_outlives_a_crash_while_the_managers_are_down` in `testing/regressions/test_mount_recovery.py`.
