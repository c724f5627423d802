# An ordinary user hung the mount for everyone

**Status:** partly fixed. **Kind:** security. **Area:** security.

**How it showed.** A user pointed an `io_submit` control block, or an unused io_uring entry, at a page that never arrived: one on the mount
itself, or in a FUSE file system of her own. Her writes then took all the kernel's places for background requests, or all the mount's
threads.

**Found by.** An independent review of security.

**Cause.** The thread that had to answer a write read the caller's memory itself, with no deadline, if the caller was sure to be waiting.
Reading `fdinfo`, as for `ftruncate`, can wait for a caller's page too.

**Fix.** Whatever a caller can hold up is read on another thread, which is given up after a second. Those threads are counted for each user.
A user with 512 unfinished or 8 overdue is treated as hidden.

**Cost.** Each inspection of a write or an `ftruncate` starts one or two threads. Plain `O_APPEND` writes that extend the file start none.
The second was at first [counted wrongly](busy-host-refused-valid-writes.md).

**Still open.** There is also a limit of 256 overdue inspections for all users together (`mount/src/fuse/inspections.rs`). By reading, 32 user IDs, which one person can have, turn inspection off for everyone on the mount.
A user who has no overdue inspection should always be admitted, and subordinate IDs should count for their namespace's owner.

**Test.** None for what is left: on a lab with 272 blocked inspections of 34 users, another user's writes and truncates still succeeded.
`test_a_page_that_never_arrives_does_not_keep_its_owners_write_unanswered` in `testing/regressions/test_inspected_callers.py`, and
the test in `crates/mount/src/fuse/inspections.rs`.
