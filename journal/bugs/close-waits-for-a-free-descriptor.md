# Closes, unlocks and truncates wait while their mount has no free descriptor

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** With the serving process at its `RLIMIT_NOFILE`, these calls waited until the limit was raised, with no write in flight. SIGKILL did not end them. Other hosts went on. They succeed in release 0.2.0.

**Found by.** An independent test of [the fix for writes that were overtaken](request-overtakes-a-write-without-descriptors.md).

**Cause.** That fix. Each such call must know that no worker has a request that it has yet to note, and reads the workers' states from `/proc`. The fix stays, because the old bug destroyed synced bytes.

**Fix.** None yet. Each worker could keep its own `status` file open.

**Test.** `test_a_close_with_nothing_in_flight_needs_no_free_descriptor` in `testing/regressions/test_short_of_resources.py` is expected to fail.
