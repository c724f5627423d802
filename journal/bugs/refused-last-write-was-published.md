# A save whose last write was refused unseen was published

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** At a quota, `pickle.dump(state, open(draft, "wb"))` and a rename raised nothing, and replaced a good checkpoint with one that was 60,018 bytes short.

**Found by.** A review of [an earlier fix](margin-hid-a-full-cluster-from-a-save.md), and then an outside test.

**Cause.** Python makes the last write in the file's finaliser, which ignores errors. A refused write left no mark.

**Fix.** If a descriptor is closed and its last write found no room, its host tells meta where that write would have ended. The file's rename or link then fails, unless the file has since got that byte or been truncated (`meta/src/volume/flaws.rs`). Descriptors that append are exempt.

**Cost.** A program that saw the error, and wants to publish the short file, must sync or truncate it before it closes it. The fix needs format level 8.

**Test.** `test_each_call_that_vouches_for_a_file_fails_after_each_kind_of_loss` and `test_a_file_whose_refused_write_has_been_dealt_with_can_be_renamed` in `testing/regressions/test_short_saves.py`.
