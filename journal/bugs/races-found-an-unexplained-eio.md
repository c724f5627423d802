# `catena-test races` found an `EIO` that its checker cannot explain

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** In one of two runs with `--seed 48157 --lanes 8 --faults reset,meta,storage,expiry,crash`, on a machine that was several
times overloaded, a mount's `read` gave `EIO` after calls had stalled for five seconds. No order of the calls explains that error.
The host had used locks on the file. No call was found to return wrong bytes.

**Cause.** Not found. The host may have lost a lock in a way that the checker does not allow for.

**Fix.** None has been tried.

**Test.** None. The seed does not repeat the timing.
