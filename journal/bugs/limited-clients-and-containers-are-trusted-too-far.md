# One volume's writer could fill every drive

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A client that might write one volume, whose quota was 8 MiB, stored 128 MiB in chunks that no file named. It could have gone on until
the drives were full, and every volume's writes failed.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** Meta enforces quotas, and counts only what clients commit. Storage servers knew nothing of them.

**Fix.** Each drive counts its chunks by chain and volume, and heads report the counts in their heartbeats. Meta announces
[a limit](../../docs/security.md#what-a-hostile-client-can-still-do) of three times the quota, which leaves room for hedged writes and garbage. No commit raises it,
since a hostile client can commit whatever it likes. While the manager finds a volume over its limit, storage servers and meta's relay answer *busy* to patches from limited
credentials, and meta sweeps the volume every two seconds. So an honest client waits for the garbage to go, and loses nothing. Servers and unlimited clients are
never refused, so neither replication nor repair is affected.

The limit is not exact: the client can write for up to two seconds more, and chunks with made-up identifiers are never swept. A volume with no quota has no limit.
Fences and tombstones are not counted, and [limited credentials cannot make them](limited-writer-filled-the-indexes.md).

**Cost.** A drive that an earlier release has used reads all its index's records once when it opens. The index's summary, meta's log (at format level 4), heartbeats and
grants have new fields. An honest limited client waits until the quota is raised if it writes three times the quota in one burst, to a file that it had
open, unwritten, from before the quota was set until a minute after.

**Test.** `test_a_volumes_quota_limits_the_chunks_that_its_writer_can_store` in `testing/regressions/test_hostile_clients.py`, the last two tests
in `crates/catena/tests/files/scopes.rs`, and `the_limit_on_chunks_allows_for_writes_from_before_the_quota_and_no_later_commit_raises_it` in meta.
