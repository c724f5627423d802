# A `chown` hung for 30 s beside another host's growing write

**Status:** fixed. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** One host kept changing a file's owner, while another extended it through a descriptor with `O_RDWR`. By the fourth `fchown`, every call on the file waited for 30 s. No release has this bug.

**Found by.** An attack on [the fix for a file's new owner](new-owner-is-refused-through-an-old-descriptor.md), on a lab.

**Cause.** The follower answered the announcement of the `chown` only once its kernel had the new owner, which can take the inode lock. The write had that lock, and its own announcement was queued behind the first.

**Fix.** The correction runs on its own thread, and the answer waits 250 ms for it at most.

**Cost.** Beside such a write, the kernel gets the new owner just after the `chown` has returned.

**Test.** `test_chown_does_not_hang_beside_another_hosts_growing_writes` in `testing/regressions/test_kernels_own_answers.py`.
