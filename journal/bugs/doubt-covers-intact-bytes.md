# A doubt covers bytes that are intact

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A chain was down to one member, whose drive was destroyed during the rebuild. The former members had every synced byte.
After `catena trust` a file gave `EIO` until `catena accept`, and was then right. Likewise a restore puts a whole chunk in doubt if only its last bytes were truncated and written again.

**Found by.** The outside check of the promises.

**Cause.** Not traced. Doubt goes by write epochs and whole chunks, and so covers a file whose only later write was never acknowledged.

**Fix.** None has been built. A former holder that left before the chain took its last write could vouch for all acknowledged ones.

**Test.** `test_a_restore_keeps_the_bytes_before_a_cut_although_the_file_has_grown_again` in `testing/regressions/test_restores_beside_writers.py` is expected to fail. No test has the lost member yet.
