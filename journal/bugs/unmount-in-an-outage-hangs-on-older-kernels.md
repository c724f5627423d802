# On older kernels, unmounting during an outage could hang the supervisor

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** It was found by reading. If a job was killed in a page fault during an outage, the supervisor's unmount waits until the chain
returns, and ignores a second signal.

**Found by.** An independent review of the mount.

**Cause.** A drop of pages holds a lock of the kernel's while it waits for a read-ahead, and the last unmount needs that lock. The supervisor unmounts
before it tells the serving process to stop, which would cancel the read.

**Fix.** The supervisor unmounts on another thread. If that takes over 5 s it tells the serving process to stop all the same, then closes the device, and it
watches for signals throughout. It does not give that order first, because the unmount may itself need answers.

**Test.** `test_a_stuck_unmount_delays_neither_the_last_flush_nor_a_second_signal` in `testing/regressions/test_mount_recovery.py`. Linux 7.3 has made the
wait for the page killable, so the test holds up the unmount in another way. The original steps have not been run on an older kernel.
