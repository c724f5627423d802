# `catena forget` said that chains were being rebuilt, while they waited for `catena trust`

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** One of three servers returned from a power cut. The operator ran `catena forget` for the other two, and was told that their chains were being rebuilt. Reads went on waiting.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The message was the same in every case. The wait is intended. `catena forget` says that the other drives are gone, and not that the survivor has all its writes.
If it lacks some, resuming gives running jobs old data, and an alert would come too late for them. So the operator [vouches for it](../rolled-back-drives.md#while-it-is-alone) in a step of its own, which lists what to check first.
`catena drive remove` forgets a failed drive too, and must not have that effect.

**Fix.** While chains wait for the operator, `catena forget` says so, and names `catena trust`.

**Test.** `test_forget_says_that_a_lone_survivor_still_waits_for_trust` in `testing/regressions/test_outages.py`.
