# A standby that had been frozen started a second serving process

**Status:** fixed. **Kind:** crash. **Area:** other.

**How it showed.** A [standby](supervisor-killed-in-a-handover-ended-the-mount.md) was frozen, and its supervisor was killed. Another supervisor replaced the serving process, and was killed too.
The standby then woke and took over beside the live serving process, so that two could use one recovery table. This was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The standby checked only that the two processes which it knew were dead, and that the mount had no supervisor at that moment.

**Fix.** Takeovers are counted, and a standby exits if there has been one since it started.

**Cost.** None.

**Test.** `test_a_standby_that_was_frozen_starts_no_second_serving_process` in `testing/regressions/test_mount_recovery.py`.
