# A host that had been frozen redid a shared write over another host's synced bytes

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host was frozen for 13 s while its write to a shared file was on its way. Another host overwrote those bytes, and synced them. When the first host returned, its write succeeded and replaced them, with no `EIO`.
The two calls overlap, but a lock on another file, which had passed on meanwhile, did not protect the second. The previous release gave `EIO` in six runs of six.

**Found by.** A tester who attacked [the fix for writers that are cut off together](writers-cut-off-together-lost-their-slices.md). The bug is older than that fix.

**Cause.** The chain refused the write as fenced. The host took that for a recall, gave its lease up and redid the write. If that came before its rejoin, it claimed no lease there, and so never learned that it had lost one.

**Fix.** A write that is fenced while the session has run out waits for the rejoin before it gives the lease up. The rejoin then fails the file's descriptors.

**Cost.** None. The redo would have waited for the same rejoin.

**What remains.** A later tester paused the other writer for 3 s, just before the frozen host's session expired. Meta then [gives both time to return](writers-cut-off-together-lost-their-slices.md), and holds the other writer's calls.
But a third host can take the frozen host's lock on another file in that time, and the held write's bytes reach the drives, where the late write can replace them. A write that has returned is safe.
No fix has been built. Taking any lock from an expired session could end its shared leases too.

**Test.** `test_a_frozen_hosts_write_to_a_shared_file_is_not_redone_over_another_hosts` in `testing/regressions/test_write_guarantees.py`. It depends on a race, and failed in three runs of five without the fix. The test after it shows what remains, and is expected to fail.
