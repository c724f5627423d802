# At SIGTERM an `msync` gives `EINTR`, although its stores are saved

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A mount was stopped while a store and its `msync` were waiting for a chain that was out of reach. The call gave `EINTR`,
and other hosts then read the stored bytes. Nothing was lost, but the caller cannot repeat the call, and every other call
[that may have taken effect](write-takes-effect-after-eintr-at-sigterm.md) gives `EIO`.

**Cause.** Probably that the mount interrupts its waiting calls when it stops, and a sync passes that on as it is.

**Fix.** None has been tried.

**Test.** None. It was seen in one run of random faults, and has not been reduced to a test.
