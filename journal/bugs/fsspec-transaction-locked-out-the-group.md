# Python: a transaction locked a file's group out

**Status:** fixed. **Kind:** other. **Area:** other.

**How it showed.** A member of a file's group rewrote it in a transaction. Its mode went from 0640 to 0600, and the other members got `EACCES`. Also, `end_transaction` raised an error after a deliberate rollback, but none after a failure that came before the first draft. No release had the first two.

**Found by.** A tester who attacked [the fix for a transaction's modes](fsspec-transaction-lost-drafts-and-modes.md).

**Cause.** The draft had the writer's own group, so the group's rights were taken away. A transaction counted as failed if it had discarded a draft.

**Fix.** The draft takes the old file's group if the writer may give it that. A transaction has failed if its `with` or its commit raised an error.

**Cost.** One more request to meta if the groups differ.

**Test.** `test_a_transaction_keeps_the_group_if_the_writer_is_in_it` and the test after it in `python/tests/test_fsspec.py`.
