# Root with fewer capabilities than the supervisor can run `catena remount`

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** Root without `CAP_SYS_ADMIN` remounted a mount whose supervisor had every capability, and so chose a program that ran with them all. The documents say that the caller needs at least the supervisor's.
Root with no capabilities was refused.

**Found by.** Tests of the statements in docs/security.md, on a lab.

**Cause.** By reading: `mount/src/supervisor/control.rs` accepts any root that can open the supervisor's key in `/proc`, for which `CAP_SYS_PTRACE` is enough. Such a caller can usually take the supervisor over with `ptrace` too.

**Fix.** The supervisor also compares the caller's permitted capabilities with its own. A supervisor of 0.2.0 does not, until its mount is restarted.

**Cost.** None.

**Test.** `test_root_cannot_remount_with_fewer_capabilities_than_the_supervisor` in `testing/regressions/test_stated_bounds.py`.
