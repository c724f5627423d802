# A dead serving process kept the metrics port

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** After a crash, a request for the mount's metrics was accepted and never answered, for as long as a chain was down. This is probably
why a test once hung on Linux 6.18.

**Found by.** An independent review of the mount.

**Cause.** A thread that waits in the kernel for a page keeps all the dead process's descriptors open, including its listening socket.

**Fix.** Each serving process gives the supervisor a descriptor of that socket, and the supervisor shuts the socket down when the process ends. An older supervisor ignores the descriptor.
The test that hung now limits its requests for metrics, and does not wait for its blocked reader when it fails.

**Test.** `test_the_metrics_return_after_a_crash_during_a_page_fault` in `testing/regressions/test_mount_hangs.py`.
