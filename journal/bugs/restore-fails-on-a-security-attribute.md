# A user's restore fails if a directory has a `security.` attribute

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** `catena snapshot restore` failed with "Operation not permitted", and restored nothing.

**Found by.** An independent review of meta.

**Cause.** The command treated the refusal to copy that attribute as fatal. Only regular files lost such attributes as documented.

**Fix.** The command skips an attribute outside `user.` if the caller may not set it.

**Test.** `test_a_user_can_restore_a_directory_that_has_a_security_attribute` in `testing/regressions/test_snapshot_limits.py`.
