# A meta failover forgot that an owner had dropped its writes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** In a test of meta, an owner abandoned a file with unsynced writes, as it does when its last commit is refused. The leader died just after it had answered. Another host's sync then succeeded.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta answered every release before it was durable. The next leader recalled the ownership, and the client, which no longer had it, answered with an ordinary release.

**Fix.** A release that abandons a file is answered once it is durable. Until then the client sends it to each new leader.

**Test.** `a_release_that_drops_writes_is_answered_only_once_the_next_leader_would_know` in `crates/meta/src/volume/tests/syncs.rs`.
