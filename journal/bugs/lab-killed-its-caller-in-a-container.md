# In a container, a lab with etcd did not start, and killed its caller

**Status:** fixed. **Kind:** crash. **Area:** tests and tools.

**How it showed.** In a test build, every lab with etcd failed with `assertion failed: raw > 0`. Then the whole test run ended with SIGKILL.

**Found by.** CI. The same commit had passed those tests in a terminal.

**Cause.** Under an init that has started no session, or in a PID namespace whose session leader is outside it, `getsid` gives 0, which rustix's `Pid` cannot hold. The lab called it between `fork` and `exec`, before `setsid`, where it could have no effect anyway.
The child aborted while it was still in the caller's process group, and by reading, the lab then killed that group.

**Fix.** The lab makes no such call, and signals no group in its own session. The manager and meta use libc's `getsid`.

**Test.** `killing_a_process_of_the_callers_own_group_spares_the_caller`. Under `unshare --pid --fork --mount-proc`, where `getsid` gives 0, the labs with etcd now start.
Nine regression tests fail there for another reason: they need a mount in the host's PID namespace.
