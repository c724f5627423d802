# `syncfs` stopped succeeding after a crash, on an emulated Linux 6.1

**Status:** open. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** Four writers called `syncfs` while the serving process crashed and was replaced. In two runs of three, fewer than eight calls succeeded in 60 s. No record was lost.
On an emulated 6.12, the test that aborts the connection of the loop device also failed once, and did not say why. So we cannot rule out that the mount went on buffering there.

**Found by.** `make test-kernels`.

**Cause.** Not traced. [The one log](../syncfs-through-the-loop-device.md#what-is-not-traced) suggests that on a slow host the successor never catches up with the supervisor's inflations.

**Test.** None is marked, because both tests in `testing/regressions/test_sync_block.py` pass on the kernel that CI runs.
