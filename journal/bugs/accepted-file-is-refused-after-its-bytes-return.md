# The rename of an accepted file gives `EIO` although its missing bytes have returned

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** Two servers went down, and the operator ran `catena trust --accept-data-loss` and `catena accept --all`. Both servers then returned, and their copies were merged.
Every file had the right bytes, but renames gave `EIO`. The status reported lost data until the next `catena fsck`. 0.2.0 does not have the bug.

**Found by.** An independent test of [the fix for accepted files](closed-file-with-lost-bytes-can-be-published.md), on a lab.

**Cause.** That fix records dropped writes for each accepted file that lacks a chunk (`meta/src/volume/doubts.rs`). A later merge does not clear the record.

**Fix.** None has been built. The record does not say whether a host has also dropped writes, which no merge brings back. `sync FILE` reports the loss and clears it.

**Test.** `test_an_accepted_file_can_be_published_once_its_bytes_have_returned` in `testing/regressions/test_renames_after_losses.py` is expected to fail.
