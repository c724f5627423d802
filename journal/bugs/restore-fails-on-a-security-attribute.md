# A user's restore fails if a directory has a `security.` attribute

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** `catena snapshot restore` failed with "Operation not permitted", and restored nothing.

**Cause.** The command treats the refusal to copy that attribute as fatal. Only regular files lose such attributes as documented.

**Fix.** Not yet attempted. Skip attributes outside `user.` that the caller may not set.

**Test.** `test_a_user_can_restore_a_directory_that_has_a_security_attribute` in `testing/regressions/test_snapshot_limits.py`.
