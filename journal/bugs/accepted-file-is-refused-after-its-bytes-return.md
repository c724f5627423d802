# The rename of an accepted file gives `EIO` although its missing bytes have returned

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** Two servers went down, and the operator ran `catena trust --accept-data-loss` and `catena accept --all`. Both servers then returned, and their copies were merged.
Every file had the right bytes, but renames gave `EIO`. The status reported lost data until the next `catena fsck`. 0.2.0 does not have the bug.

**Found by.** An independent test of [the fix for accepted files](closed-file-with-lost-bytes-can-be-published.md), on a lab.

**Cause.** That fix recorded dropped writes for each accepted file that lacks a chunk (`meta/src/volume/doubts.rs`). A later merge did not clear the record.

**Fix.** `catena accept` no longer records dropped writes for a closed file. A sync or a rename [checks for missing chunks](file-with-missing-chunks-can-be-published.md) instead, and meta reads each chunk that is on record as missing before it refuses.
If the chunk is whole again, the call succeeds, and meta removes the record, which also clears the status.

**Test.** `test_an_accepted_file_can_be_published_once_its_bytes_have_returned` in `testing/regressions/test_renames_after_losses.py`.
