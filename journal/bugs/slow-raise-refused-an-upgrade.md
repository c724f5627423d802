# One slow raise of a remembered size refused a mount's upgrade

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** `catena-test races --faults crash,upgrade --seed 10168` ended with a healthy mount's upgrade refused: "cannot hand over: a file's size is being fetched".

**Found by.** `catena-test races`.

**Cause.** A handover must wait until no [remembered size](../remembered-size.md) is being raised, because the successor must know every size. It waited once, for 2 s, with all calls stopped, and then gave up.
A raise can take longer: it fetches the size, which can wait for another host, and it waits for the caller of a truncate to get a core.

**Fix.** A raise counts as a call in flight. If it does not end soon, calls are served again, and the handover is tried again.

The upgrade still gave up on a call that went on for 10 s, which is just how long a dead host can hold up a write. [A mount that keeps crashing](crash-loop-holds-up-other-hosts-writes.md), or a failover of meta,
can add a second lease to that. So an upgrade now waits for any call until its 40 s are up.

**Cost.** If a call hangs, `catena remount` takes 40 s to fail, and not 10 s. Writers on that mount go at the speed of the drives meanwhile.

**Test.** `test_an_upgrade_does_not_lose_a_slow_raise_of_the_remembered_size` in `testing/regressions/test_stale_kernel_state.py`, and
`test_an_upgrade_waits_for_a_write_that_another_host_holds_up_for_more_than_a_lease` in `testing/regressions/test_mount_hangs.py`. That one uses a failover, because the lab cannot time a series of crashes exactly enough.
