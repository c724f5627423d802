# An upgrade of a busy mount waited for the mount's own request

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** `catena remount` gave up with "calls in flight did not finish within 10s", on a healthy mount whose programs opened files that another host was extending.
Upgrades that did succeed held up calls for over a second.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** To raise a remembered size, the mount takes the kernel's inode lock, by a request to itself. While it quiesces it receives no request, so the raise waited until the attempt was called off.
So did every call that was waiting for the raise, such as an `open`. The raise was meant to give up during a handover. But it asked whether the handover held a lock of which the raise itself held a share, and that was never so.

**Fix.** A raise does not wait for the inode lock from the moment that the mount stops receiving. Each attempt that fails now logs its oldest call.

**Cost.** A size that is raised during an attempt is raised without the lock, so a hidden or asynchronous write at the old size [can give `EINTR`](valid-calls-fail-with-no-fault.md).

**Test.** `test_a_mount_can_be_upgraded_while_it_opens_files_that_another_host_extends` in `testing/regressions/test_stale_kernel_state.py`.
