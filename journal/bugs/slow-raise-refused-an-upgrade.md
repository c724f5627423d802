# One slow raise of a remembered size refused a mount's upgrade

**Status:** partly fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** `catena-test races --faults crash,upgrade --seed 10168` ended with a healthy mount's upgrade refused: "cannot hand over: a file's size is being fetched".

**Cause.** A handover must wait until no [remembered size](../remembered-size.md) is being raised, because the successor must know every size. It waited once, for 2 s, with all calls stopped, and then gave up.
A raise can take longer: it fetches the size, which can wait for another host, and it waits for the caller of a truncate to get a core.

**Fix.** A raise counts as a call in flight. If it does not end soon, calls are served again, and the handover is tried again until its 10 s are up.

**What remains.** [A mount that kept crashing](crash-loop-holds-up-other-hosts-writes.md) can still hold a write up for as long as a dead host does, which is longer than those 10 s.
So on an overloaded machine, where its successors die before they serve, that run can still fail.

**Test.** None for what remains, which needs every successor to die after it has taken over and before it answers, for 10 s. The lab cannot time a crash that exactly, so a test would show it only by chance.
The fix has `test_an_upgrade_waits_for_a_slow_raise_of_the_remembered_size` in `testing/regressions/test_stale_kernel_state.py`.
