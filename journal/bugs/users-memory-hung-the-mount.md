# An ordinary user hung the mount for everyone

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A user pointed an `io_submit` control block, or an unused io_uring entry, at a page that never arrived: one on the mount
itself, or in a FUSE file system of her own. Her writes then took all the kernel's places for background requests, or all the mount's
threads.

**Found by.** An independent review of security.

**Cause.** The thread that had to answer a write read the caller's memory itself, with no deadline, if the caller was sure to be waiting.
Reading `fdinfo`, as for `ftruncate`, can wait for a caller's page too.

**Fix.** Whatever a caller can hold up is read on another thread, which is given up after a second. Those threads are counted for each user.
A user with 512 unfinished or 8 overdue is treated as hidden.
The limits for all users together leave each user eight inspections, and subordinate IDs count for the owner of their namespace. Otherwise one person could turn inspection off for everyone.

**Cost.** Each inspection of a write or an `ftruncate` starts one or two threads. Plain `O_APPEND` writes that extend the file start none.
The second was at first [counted wrongly](busy-host-refused-valid-writes.md).

**Test.** `test_a_page_that_never_arrives_does_not_keep_its_owners_write_unanswered` in `testing/regressions/test_inspected_callers.py`, and
the tests in `crates/mount/src/fuse/inspections.rs`.
