# A long append that fails can leave its first bytes in the log

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** An append of 40 MiB met the volume's quota, or its host died during the call. The log then ended with a part of the record, although a record is promised to be stored in one piece.

**Found by.** Reading the documents, which admit it, and then a test on a lab.

**Cause.** The mount stored such a call in steps of 16 MiB. Each step asked for its own room, and could be committed before the next.

**Fix.** The mount collects an append of over 16 MiB, in memory or in a temporary file, and stores it as one direct append. Meta grows the file over it in one step.
Holding back the owner's commits was rejected on paper: the next step can wait for a page, and that page for a commit.

Release 0.3.0 still used steps in two cases. Both are now stored whole, and the code for steps is gone:

| Case | Now | Rejected |
|---|---|---|
| Neither the budget nor a temporary file has room | The record is collected in memory beyond the budget, one at a time, with a warning. It gets `ENOMEM` if that allocation fails, but a memory limit is likelier to end the serving process, and the append then gives `EIO`. | `ENOMEM` at once, which would fail an append that used to succeed |
| The write cannot be told from a plain one at the end of the file, as with a reused io_uring entry | It is a direct append that is filled only if meta places it at the write's offset. Otherwise the host withdraws it, and the write is [ambiguous](../ambiguous-writes.md), as if the other host's bytes had come just before. | `EMSGSIZE`, which would fail checkpoints that are saved through such a ring |

**Cost.** Such a write is copied once more, and waits until it is durable.

**Test.** `test_a_long_append_that_the_quota_refuses_leaves_nothing_in_the_log` and `test_a_long_append_whose_host_dies_is_whole_or_absent` in `testing/regressions/test_unsaved_writes.py`.
`test_a_long_append_through_a_reused_entry_that_the_quota_refuses_leaves_nothing` and `test_a_long_append_that_cannot_be_collected_becomes_durable_all_at_once` in `test_split_outcomes.py`.
`test_a_long_append_through_a_reused_entry_is_never_durable_in_part`, and the rest of `test_long_records.py`.
