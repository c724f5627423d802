# Races took a long search for a call that hangs

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** On an overloaded machine, a test build of `catena-test races` once ended with "a call hangs", in a run without faults. The logs showed nothing.
Three other runs ended over two minutes late, and each had rounds with too many orders to search.

**Found by.** A run of `catena-test races` that failed.

**Cause.** The test's. Its limit of 180 s covered both a round's calls and the search for an order that explains them. That search is bounded by its steps, not by time.
In two late runs that we inspected, no call was in a mount, and a thread was still searching. The run that failed was not inspected, so its cause is inferred.

**Fix.** The limit is unchanged for calls and faults. If all of them have ended by then, the test waits for the remaining verdicts.

**Test.** `a_late_call_hangs_but_a_late_verdict_is_awaited` in `testing/races/src/deadline.rs`.
