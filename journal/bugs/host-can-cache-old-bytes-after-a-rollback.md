# A host may cache old bytes just after a rollback

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** It has not been seen.

**Found by.** Reading `recall_older_caches` in `crates/meta/src/volume/doubts.rs`.

**Cause.** Meta can learn that a trusted chain has lost writes, and recall a file's cached leases, before the replicas have the new chain version.
A host that reads again at once would get the old bytes under a new lease, which nothing recalls.

**A possible fix.** Recall once more when every replica's earlier lease has ended.

**Test.** None yet, because it needs the replicas to be held between two heartbeats.
