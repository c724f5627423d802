# Rolling a mount back hung its host, and the writers of the files that it was reading

**Status:** fixed. **Kind:** hang. **Area:** other.

**How it showed.** A host had a file open for reading, and its mount was rolled back to the previous release. Another host then extended the file. That write never returned,
and every call on the first host hung too. This came with [following a file's size](../followed-sizes.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta made a successor the follower of all that its predecessor had followed, and sent it `SizeChanged`. The previous release cannot read that notice, so each of its polls failed.
Its attempts kept the session alive, so the writer was never released.

**Fix.** A successor follows only the files for which its claims say so. Notices for the others are withdrawn before its first poll.

**Test.** `a_successor_is_told_only_of_the_sizes_that_it_claims_to_follow` in `crates/meta/src/volume/tests/takeovers.rs`.
