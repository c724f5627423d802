# Python: a transaction could leave files under their hidden names

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Each of these wrote a file under a hidden name, which nothing ever renamed. The file kept its old contents, though `close` had succeeded.

- With fsspec 2025.10, every write after a commit that had failed.
- The earlier writes of a transaction, if a second one started on the same file system object.
- A write by a child that was forked during a transaction, or by a thread that opened its file just as the transaction ended.

**Found by.** An outside tester of the clients found the first, and the developer the others, by reading.

**Cause.** The package used fsspec's `Transaction`. Its older versions stay active if a commit raises an error. All versions forget their files at each start, and accept files that they will never commit.

**Fix.** The package has its own subclass. It ends before it commits, discards the remaining files after a failure, and raises `RuntimeError` for a second start or a file that it would not commit.

**Cost.** None.

**Test.** `test_a_commit_that_fails_ends_the_transaction` and the two tests after it in `python/tests/test_fsspec.py`.
