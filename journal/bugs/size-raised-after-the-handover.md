# An append during a mount's upgrade replaced another host's record

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A write of 100 bytes with `RWF_APPEND`, on a descriptor without `O_APPEND`, was in flight across a planned upgrade of its mount.
It went to offset 14,275,375 of a file of 14,318,559 bytes, over another host's record.

**Found by.** The chaos test, once.

**Cause.** A handover stops raises of the remembered size, but it let them go on as soon as it had closed the recovery table. A raise that had been
waiting then reached the kernel before the old process exited, and was not recorded. The successor believed that the kernel's size could not be so
large, and took an append at that size for a plain write.

**Fix.** After a handover, the old process never raises a size again. The fix is in the process that hands over, so the upgrade from `01a14f72` itself
is not protected.

**Test.** `testing/regressions/test_appends_across_upgrades.py` failed 3 times of 3 before the fix, and passed 20 of 20 under load after it.
In a like script, three hosts appended to six files and read them, while one mount was upgraded again and again.
Before the fix, 59 upgrades damaged 9 of 12 files. Two of those grew past 2^62 bytes, which is the inflated size. After it, 65 upgrades damaged none of 18.
