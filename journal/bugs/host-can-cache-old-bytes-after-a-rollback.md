# A host could cache old bytes just after a rollback

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** It has not been seen on a cluster.

**Found by.** Reading `recall_older_caches` in `crates/meta/src/volume/doubts.rs`.

**Cause.** Meta can learn that a trusted chain has lost writes, and recall a file's cached leases, before the replicas have the new chain version.
A host that read again at once would get the old bytes under a new lease, which nothing recalled.

**Fix.** Meta recalls those leases once more when every replica's earlier lease has ended, and its review closes no doubt until then. A new leader does the same.

**Cost.** One more recall of each file in doubt. A doubt that concerns no file lasts 2.5 s longer.

**Test.** `a_cache_that_was_filled_before_the_replicas_knew_of_a_rollback_is_recalled` in `crates/meta/src/volume/tests/doubts.rs`.
