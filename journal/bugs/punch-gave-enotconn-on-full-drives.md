# A punch on full drives gave `ENOTCONN`

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** All drives were full. A punch into a frozen chunk gave `ENOTCONN`, which says that the mount has been killed.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Another write to the file had failed, which cancels the owner's sends. Placing the chunk's copy reported that as a shutdown.

**Fix.** It gives `EIO`.

**Test.** `test_a_punch_does_not_say_that_the_mount_has_gone` in `testing/regressions/test_full_drives.py`.
