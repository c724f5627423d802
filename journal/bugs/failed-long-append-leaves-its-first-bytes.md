# A long append that fails can leave its first bytes in the log

**Status:** partly fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** An append of 40 MiB met the volume's quota, or its host died during the call. The log then ended with a part of the record, although a record is promised to be stored in one piece.

**Found by.** Reading the documents, which admit it, and then a test on a lab.

**Cause.** The mount stored such a call in steps of 16 MiB. Each step asked for its own room, and could be committed before the next.

**Fix.** The mount collects an append of over 16 MiB, in memory or in a temporary file, and stores it as one direct append. Meta grows the file over it in one step.
Holding back the owner's commits was rejected on paper: the next step can wait for a page, and that page for a commit.

**What is left.** A record still goes in steps if it cannot be told from a plain write at the end of the file, which takes `RWF_APPEND` in an io_uring entry that has been reused.
So it does if the temporary directory is full, or until the meta servers have been upgraded from release 0.2.0. The first step then asks for the quota and the room of all of them, so a refusal leaves nothing. The host's death can still leave a part.

**Cost.** Such an append is copied once more, and waits until it is durable.

**Test.** `test_a_long_append_that_the_quota_refuses_leaves_nothing_in_the_log` and `test_a_long_append_whose_host_dies_is_whole_or_absent` in `testing/regressions/test_unsaved_writes.py`.
`test_a_long_append_through_a_reused_entry_that_the_quota_refuses_leaves_nothing` in `test_split_outcomes.py`, where `test_a_long_append_that_cannot_be_collected_becomes_durable_all_at_once` is expected to fail.
