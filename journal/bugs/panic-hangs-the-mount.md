# A panic could hang the mount for good

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The serving process aborted while one of its threads waited in the kernel for a page. No successor started, and SIGKILL did not
help.

**Found by.** An independent review of the mount.

**Cause.** For a signal that dumps core, the kernel first waits for all other threads to stop. The waiting thread needs the successor, which the
supervisor starts only once the process is seen to be dying.

**Fix.** The serving process handles every signal that would dump core, and exits at once with 128 plus the signal's number.

**Cost.** The serving process leaves no core file. A panic still logs its message and its place.

**Test.** `test_the_mount_recovers_from_a_panic_during_a_page_fault` in `testing/regressions/test_mount_hangs.py`.
