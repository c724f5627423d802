# An overwrite waited for a frozen host that only had the file open

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** 259 hosts had a file open, and one was frozen. Each of the others waited up to 11 s in its first write, although that changed no size and conflicted with nothing.
This came with [following a file's size](../followed-sizes.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A writer announces its first write under each lease, because whoever extended the file may not have announced that yet. Meta told every follower of every announcement.

**Fix.** Meta remembers a size that each follower has, and lowers it at a truncate. An announcement says which size it needs, and is answered at once if every follower has that.
A new leader knows no such sizes, so the first announcement after a failover still goes to all.

**Test.** `a_write_inside_the_size_that_the_followers_have_waits_for_none_of_them` in `crates/meta/src/volume/tests/followers.rs`.
