# A reader that kept following a file anew held up a change of its size for ever

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** In a test of meta, a guest was a file's only [follower](../followed-sizes.md). It answered each notice of a new size with one call that gave up
its hold and followed the file again. The writer's announcement never returned.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** When the last follower left, meta forgot the round that had just ended. The announcement then found a new follower and no round, and began another.

**Fix.** Meta remembers the round until it has attempted the calls that waited for it.

**Cost.** None.

**Test.** `a_guest_cannot_hold_up_a_change_of_size_by_following_anew` in `crates/meta/src/volume/tests/access.rs`.
