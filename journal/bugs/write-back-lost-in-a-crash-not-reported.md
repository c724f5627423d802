# A rename published a file whose write-back had died in a crash

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** The serving process crashed during the write-back of a mapping. The rename that followed succeeded,
and the file had its old bytes.

**Found by.** An independent review of the mount.

**Cause.** The successor failed the write-back as it would an ordinary write, whose caller sees the error. Nobody sees
the error of a write-back, and nothing recorded dropped writes.

**Fix.** The successor records and saves dropped writes for the file before it answers such a request.

**Test.** `test_a_write_back_that_dies_in_a_crash_fails_the_rename` in `testing/regressions/test_mapped_stores.py`.
