# `..` gave `ESTALE` while another host kept moving the directory

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host moved a directory back and forth. In that directory on another host, `ls -a` sometimes failed with "cannot access '..': Stale file handle".

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount [corrects the kernel's record of the parent](dot-dot-leads-to-the-old-parent.md) when a path begins in the directory. At the next request, for the parent, it checked that record again.
A move between the two requests made it refuse the path, and the kernel repeats a call only once.

**Fix.** A parent that was found to be right earlier in the same call is accepted, since the call can be ordered before the move. After a refusal, the repeated call always makes that first check.

**Test.** `test_dot_dot_works_while_another_host_keeps_moving_the_directory` in `testing/regressions/test_stale_kernel_state.py`.
