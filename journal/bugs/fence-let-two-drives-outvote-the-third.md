# After a fence on a lone member, two drives could outvote the third

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** In the simulator, a chain's only running member had restarted and [taken a fence](dead-writers-file-waits-for-every-chain.md). When its machine then rebooted,
the unproven chain did not wait for the third holder, and could resume from two drives that had lost writes. When its drive was destroyed instead, `catena trust` did not offer
a holder that had staged a newer write, and the chain stayed down.

**Found by.** The simulator.

**Cause.** For the fence, the other holders become both former holders and absentees. An unproven chain, and `catena trust`, passed over every absentee.

**Fix.** When a chain becomes unproven, its former holders cease to be absentees, so it waits for them and compares them. `catena trust` offers every former holder.

**Test.** `a_fence_on_a_lone_member_does_not_let_two_drives_outvote_the_third` and the test after it in `crates/manager/src/planner/tests/outages.rs`.
