# `restore table` misses writes made after `min-copies` was lowered

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** Two of three servers died. The operator lowered `min-copies` to 1, and a file was overwritten and synced on the third. The table was then restored from the first two, `--without` the third. The file gave its old bytes, where it should have been in doubt. It gives none if the minimum was 1 from the start. In 0.2.0 a chain's minimum could not change.

**Found by.** An independent reading of the changes since 0.2.0, and then a test on a lab.

**Cause.** By reading: `missing_holders` in `manager/src/planner/rebuild.rs` assumes that a later version of a chain needed as many members as the last known one. `review_min_copies` in `membership.rs` can now lower that number.

**Fix.** The restore no longer goes by the number of missing drives, as for [added servers](table-restore-overlooks-added-servers.md).

**Cost.** As there.

**Test.** `test_a_restored_table_gives_no_old_bytes_after_the_minimum_of_copies_was_lowered` in `testing/regressions/test_restored_tables.py`.
