# A repair took an old block that only had the same checksum

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A file of records that end with their own CRC-32C was overwritten while one member was away. The new block was then
corrupt on both other members. After the third returned, reads gave the old bytes with no error. No release had this bug: it came with
[the fix that keeps a joiner's good blocks](resync-overwrote-good-blocks.md).

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A block of another version was taken if it had the right checksum and the chunk's history did not show a change. But such a
record adds nothing to its block's CRC, whatever it holds, and a whole overwrite, a truncation or 32 more writes erased the history.

**Fix.** The history must prove that the block has not changed. So that it usually can, it now records truncations, and merges the
writes before the last 32 into eight ranges instead of dropping them.

**Cost.** Up to eight more entries in the state of a chunk that is often overwritten. If a block is corrupt on every member, and lies in a
merged range that was written while the only other copy was away, it gives `EIO` even if that copy has the same bytes.

**Test.** `test_a_lost_block_is_not_repaired_from_an_older_one_that_has_the_same_checksum` and
`test_a_joiner_keeps_its_own_copy_of_a_lost_block_of_a_log_that_has_grown_meanwhile` in `testing/regressions/test_corrupt_blocks.py`,
`a_copy_with_a_lost_block_does_not_keep_an_old_block_that_only_has_the_same_checksum` in `crates/chunks/src/tests/damage.rs`, and
`a_chunks_history_shows_which_bytes_of_an_old_copy_are_still_good` in `crates/chain/tests/scenarios/main.rs`.
