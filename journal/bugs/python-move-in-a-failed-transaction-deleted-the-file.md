# Python: a move in a failed transaction deleted the only copy

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Inside `with fs.transaction:`, `fs.mv` moved a file to another volume, and a later step raised. The source was
deleted and the copy discarded.

**Found by.** An independent review of the clients.

**Cause.** The copy was opened as a part of the transaction, but the source was removed at once. The move also removed the
source's whole tree, including any file that had appeared after the listing.

**Fix.** A move is no part of a transaction. It copies each file under a hidden name and renames it, so a failure leaves the old
target whole. It then removes only what it has copied.

**Test.** `test_a_move_between_volumes_outlasts_a_transaction_that_fails` and
`test_a_move_between_volumes_removes_only_what_it_has_copied` in `python/tests/test_fsspec.py`.
