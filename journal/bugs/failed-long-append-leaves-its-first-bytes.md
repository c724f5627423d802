# A long append that fails leaves its first bytes in the log

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** An append of 40 MiB met the volume's quota, or its host died during the call. The log then ended with a part of the record, although a record is promised to be stored in one piece.

**Found by.** Reading the documents, which admit it, and then a test on a lab.

**Cause.** The mount stores such a call in steps of 16 MiB (`mount/src/split/steps.rs`). Each step asks for its own room, and can be committed before the next.

**Fix.** None has been built. Get the room for the whole call first, and commit the size only after the last step.

**Test.** `test_a_long_append_that_the_quota_refuses_leaves_nothing_in_the_log` and `test_a_long_append_whose_host_dies_is_whole_or_absent` in `testing/regressions/test_unsaved_writes.py` are expected to fail.
