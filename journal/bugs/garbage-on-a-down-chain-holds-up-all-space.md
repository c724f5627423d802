# Deleted files on a chain that is down hold up the freeing of all space

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** The three servers of one chain died, and files with 640 chunks there were deleted. A file that lay wholly on healthy chains was deleted next. Its space came back after 65 s, instead of 5 s.

**Found by.** An outside test of the core.

**Cause.** By reading: a chain whose members are all down still counts as one that takes deletions (`can_delete_from` in `meta/src/collector.rs`). In every round, each of its chunks holds one of 32 threads for 3 s. With 10,000 such chunks a round takes 16 minutes.

**Fix.** None has been built. In each round, try only one chunk of a chain that is silent, or whose last deletion timed out.

**Test.** `test_a_deleted_files_space_returns_although_other_garbage_is_on_a_chain_that_is_down` in `testing/regressions/test_chains_that_are_down.py` is expected to fail.
