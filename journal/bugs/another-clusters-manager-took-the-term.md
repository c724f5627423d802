# Another cluster's manager took the store's term

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** A manager was started with another cluster's `--store`. It stood by, won the next election, and kept the term, so every call in the
store's own cluster waited.

**Found by.** An independent review of the control plane.

**Cause.** The store did not record whose it was.

**Fix.** A leader records its cluster's ID in the store, once a member of one of the chains has reported to it. A manager compares that ID with its
own before and after it campaigns, and exits if they differ.

**Cost.** A new key, which the previous release ignores, and one more commit in each term.

**Test.** `test_another_clusters_manager_refuses_the_store_before_it_can_take_the_term` in `testing/regressions/test_stuck_leaders.py`.
