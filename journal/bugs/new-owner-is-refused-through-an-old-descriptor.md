# A file's new owner is refused through a descriptor from before the `chown`

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A user had a file open, and root on another host gave it to her. Her `fchmod`, `fchown` and `futimens` gave `EPERM`, however often she repeated them.

**Found by.** Running real programs on a lab's mounts.

**Cause.** The kernel checks its cached owner, and sends no request. Only a lookup or a `stat` corrects that owner, and `mount/src/adapter/owners.rs` covers only the former one.

**Fix.** None has been built. Correct the kernel's owner of an open file when the lease on its attributes is recalled.

**Test.** `test_a_user_may_change_an_open_file_that_another_host_has_given_her` in `testing/regressions/test_kernels_own_answers.py` is expected to fail.
