# A host that keeps failing held up other hosts' calls, and their upgrades

**Status:** partly fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** `catena-test races --faults reset,meta,manager,storage,expiry,crash,upgrade --seed 837987` ended in three runs of four, after 1 to 13 minutes, when `catena remount` gave up after its 40 s.
The old process went on serving, and no answer was wrong. The calls in flight were writes, truncates and `fallocate`s, which had waited for up to 33 s.

With these faults, one mount is killed twice a second. It is also cut off for 10.5 to 14 s at a time, with 1 to 4 s in between, and meta fails over every few seconds.
In the fourth run, which we stopped after ten minutes, meta logged what each call waited for. The longest waits, of up to 37 s, were for that mount. All of them ended.

**Found by.** `catena-test races`.

**Cause.** Meta waits for a silent host for one lease, and begins again when it hears the host. Between two cuts, the mount's new process takes over the old session, and so is heard. It can be killed or cut off again before it has
claimed its leases from a new leader, or confirmed a file's new size. The waiting calls then wait for another lease. A failover meanwhile makes them wait for the host's claims again.
An upgrade needs a moment without a call in flight, and such calls overlap.

**Fix.** A mount's successive processes share one lease in which to make the claims that the first one owed. After that the latest session expires, although it has been heard. That is safe, because a client has no lease before its first join is complete.
Notices of a new size had such a limit already.

**Still open.** A new meta leader starts the count again. When CI first replayed that seed, meta failed over ten times in 35 s, and `catena remount` gave up again. The old process went on serving.
That the calls were waiting for the failing host rests on reading, because meta did not log their waits in that run.

**Test.** None in CI for what is left, which depends on timing: `scripts/test open-seeds` replays the seed. For the fix, `a_mount_that_is_heard_only_between_failures_does_not_hold_up_a_truncate_for_ever` in `crates/meta/src/volume/tests/takeovers.rs`.
