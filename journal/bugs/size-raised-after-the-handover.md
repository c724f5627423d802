# An append during a mount's upgrade replaced another host's record

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A write of 100 bytes with `RWF_APPEND`, on a descriptor without `O_APPEND`, was in flight across a planned upgrade of its mount.
It went to offset 14,275,375 of a file of 14,318,559 bytes, over another host's record.

**Found by.** The chaos test, once.

**Cause.** A handover stops raises of the remembered size, but it let them go on as soon as it had closed the recovery table. A raise that had been
waiting then reached the kernel before the old process exited, and was not recorded. The successor believed that the kernel's size could not be so
large, and took an append at that size for a plain write.

**Fix.** After a handover, the old process never raises a size again. A process of `01a14f72` still does, so its successor takes every size above the recorded ones
for possible, until it has asked the kernel under the inode lock with no write in flight. No raise comes later than that: the supervisor starts a successor only once each thread of the old process
is exiting or in an unkillable sleep, and `fuse_notify_store` has set the size before its only such sleep on an open file, the wait for the page.

**Test.** `testing/regressions/test_appends_across_upgrades.py` failed 3 times of 3 before the fix, and passed 20 of 20 under load after it.
In a like script, three hosts appended to six files and read them, while one mount was upgraded again and again.
Before the fix, 59 upgrades damaged 9 of 12 files. Two of those grew past 2^62 bytes, which is the inflated size. After it, 65 upgrades damaged none of 18.
The test after it upgrades from `01a14f72` 40 times. Before the successor's fix, it lost a record in its first run.
