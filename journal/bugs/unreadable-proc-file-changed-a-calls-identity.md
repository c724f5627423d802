# A failed look at `/proc` made a later part of an append a new call

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** While the caller's `io` file could not be read, the later parts of an append that had been stored whole were written again, over another host's bytes.

**Found by.** Reading the code, and then a test.

**Cause.** A failed read of the thread's counters was taken for zero, so the call seemed to be another. Elsewhere, a failed inspection was taken for the same call.

**Fix.** An inspection that runs out of descriptors or memory is void. The mount looks again, and fails the part after 30 s.

**Test.** `test_an_append_is_stored_once_although_its_caller_cannot_be_inspected_for_a_while` in `testing/regressions/test_split_outcomes.py`.
