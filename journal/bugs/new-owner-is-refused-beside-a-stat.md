# A new owner's `chmod` is refused beside a `stat`

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host gave a directory to another user. On a second host, where three processes kept calling `stat` on it, that user's `chmod` by path then gave `EPERM` in 113 of 600 tries.
Without those processes it never did. Release 8e22b121 does the same.

**Found by.** A test of two users' rights on a graft, on a lab.

**Cause.** The kernel checks `chmod` against the owners that it has cached, so a lookup must correct them before it is answered. `apply_owners` in `mount/src/adapter/permissions.rs` does so only if it knows
what the kernel has, which it does not during another request's correction. It then answers at once, and the kernel may ignore that reply.

**Fix.** None yet. The lookup of a graft already waits for the correction.

**Test.** `test_a_new_owner_may_change_the_mode_while_others_look_at_it` in `testing/regressions/test_new_owners.py`, which is expected to fail.
