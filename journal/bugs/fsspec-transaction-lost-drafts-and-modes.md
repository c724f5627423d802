# Python: a second start or a forked child dropped a transaction's files

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A second `fs.start_transaction()` left the first one's files uncommitted, and every call succeeded. So did `end_transaction` after an inner `with` had discarded the files. A forked child that left the `with` by `sys.exit` deleted its parent's drafts. A transaction also turned a file of mode 0600 into one of 0644.

**Found by.** A tester who attacked the fixes to the Python package.

**Cause.** fsspec's `start_transaction` replaces the transaction without calling its `start`. The end of a transaction did not ask whose drafts it had. Every draft had the default mode.

**Fix.** The second start raises `RuntimeError`, and so does the end of a transaction that has failed. A child neither commits nor discards its parent's drafts. A draft takes the mode of the file that it will replace, less any rights that a different group would gain.

**Cost.** One lookup for each draft, and a `chmod` if it replaces a file.

**Test.** `test_a_transaction_is_not_started_twice_nor_ended_as_if_it_had_not_failed`, the test after it, and `test_a_child_neither_discards_nor_commits_its_parents_drafts` in `python/tests/test_fsspec.py`.
