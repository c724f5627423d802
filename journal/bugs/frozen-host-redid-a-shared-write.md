# A host that had been frozen redid a shared write over another host's synced bytes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host was frozen for 13 s while its write to a shared file was on its way. Another host overwrote those bytes, and synced them. When the first host returned, its write succeeded and replaced them, with no `EIO`.
The two calls overlap, but a lock on another file, which had passed on meanwhile, did not protect the second. The previous release gave `EIO` in six runs of six.

**Found by.** A tester who attacked [the fix for writers that are cut off together](writers-cut-off-together-lost-their-slices.md). The bug is older than that fix.

**Cause.** The chain refused the write as fenced. The host took that for a recall, gave its lease up and redid the write. If that came before its rejoin, it claimed no lease there, and so never learned that it had lost one.

A later tester found a second way, by pausing the other writer for 3 s just before the frozen host's session expired. Meta then [gives both time to return](writers-cut-off-together-lost-their-slices.md), and holds the other writer's calls.
But a third host could take the frozen host's lock in that time. A write that began afterwards reached the drives before meta held it, and the late write replaced it there. The same could happen if both sessions had expired.

**Fix.** There are three parts.

- A write that is fenced while the session has run out waits for the rejoin before it gives the lease up. The rejoin then fails the file's descriptors.
- An expired session keeps its locks while a host that has not expired can still write one of its shared files before the fence. That ends when the session returns, when that host gives its lease back or expires too, or after 16.5 s.
- A host whose session has run out asks meta before its next write to a shared file. Meta answers once the file's other expired writers have returned or lost their leases.

Ending the shared leases together with the lock would be simpler, but writers that were cut off together would then lose their slices whenever a third host asked for a lock.

**Cost.** A dead host's locks can pass on up to 16.5 s later than before, if another writer of a file that it shared is silent too or is slow to give its lease back. A new meta leader starts that time again. After a rejoin, one write to each shared file needs one more call to meta.
The previous release's clients do not ask. As before, a host that returns in time keeps its shared leases and finishes its write, for which [the next holder waits](../lost-locks.md).

**Test.** The three tests named `test_a_frozen_hosts_write...` in `testing/regressions/test_write_guarantees.py`. They depend on races. Without the fix they failed in three runs of five, three of three, and four of nine.
`a_lost_holders_lock_waits_until_nobody_can_write_its_other_shared_files_before_the_fence` and the two tests after it, in `crates/meta/src/volume/tests/late_changes.rs`.
