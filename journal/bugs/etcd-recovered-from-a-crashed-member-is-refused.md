# etcd is refused after its recovery from a current member that had crashed

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Two members lost their data and the third was killed. After the guide's steps, every manager and meta server exited with "etcd is an old copy of itself". Repeating the steps did not help.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: etcd 3.4 does not sync its commit index, so `--force-new-cluster` discards a log entry that its database has applied. New members replay the log and lack that write, so the members do differ.

**Fix.** None has been built. An untested cure is to restore all three members from a copy of the survivor's `member/snap/db`.

**Test.** `test_etcd_is_recovered_to_three_members_from_a_current_one_that_crashed` in `testing/regressions/test_damaged_stores.py` is expected to fail, though not in every run.
