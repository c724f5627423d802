# A directory's snapshots are listed without read permission

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A directory had mode 711. Another user's `ls DIR/.snapshots` gave the snapshots' names.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** `.snapshots` always has mode 555 (`meta/src/volume/snapshots/mod.rs`).

**Fix.** Meta reports it with the live directory's owners and read bits, so existing snapshots are covered too. A `chmod` or `chown` of the directory also recalls the leases on it.

**Cost.** That recall.

**Test.** `test_a_user_who_may_not_read_a_directory_cannot_list_its_snapshots` in `testing/regressions/test_rights.py`.
