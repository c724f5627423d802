# A load inside a file gave `SIGBUS` while two hosts kept truncating it

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Every size covered the loaded address. If the loading host was one of the two, a load now and then stalled for 1 to 4 s and failed: 12 times in four runs of 25 s.

**Found by.** A stress test of truncates and loads.

**Cause.** While a truncate waited for a lease to keep, the other host extended the file and cut it again. The larger size had been promised to that host, and went into the truncate's answer.
The kernel then held the inode lock and waited for the last page, whose read needed that lock to lower the size.

**Fix.** The size under the kept lease replaces earlier promises, as it does in a lowering. No load failed in four runs of 50 s.

**Test.** `test_a_load_inside_a_file_that_hosts_keep_truncating_does_not_fail` in `testing/regressions/test_remembered_size.py`.
