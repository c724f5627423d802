# After `catena abandon` or a restore, a file with missing chunks can be renamed with no error

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A job wrote and closed a file, and every drive of its chain was replaced. After `catena abandon`, the file gave `EIO` to readers, but its `fsync` and `rename` succeeded. 0.2.0 has the bug too.
A file whose chunks `catena restore volume` had found missing could also be renamed, even after `catena accept --all`. The status and `catena fsck` report both losses.

**Found by.** An independent test of [the fix for accepted files](closed-file-with-lost-bytes-can-be-published.md), on a lab.

**Cause.** Meta refuses those calls only for dropped writes or a chunk in doubt (`meta/src/volume/inspections.rs`). These files have neither, and `catena accept` records dropped writes only for a missing chunk that was in doubt.

**Fix.** None has been built. Meta knows the abandoned chains and the missing chunks, so it could record dropped writes for their files too.

**Test.** `test_a_file_on_an_abandoned_chain_is_not_published_silently` in `testing/regressions/test_renames_after_losses.py` is expected to fail.
