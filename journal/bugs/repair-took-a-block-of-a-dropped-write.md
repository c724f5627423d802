# A repair took a block of a write that the chain had gone on without

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A chain's last member committed an unfinished overwrite and went down, and `catena trust` brought the chain back from the other two, without that write.
Another part of the chunk was written, and the first block then became corrupt on both. When the third drive returned, reads gave the bytes of the dropped write.
It needs [data whose blocks have equal checksums](old-block-with-the-same-checksum-was-served.md).

**Found by.** An outside tester of drives and chains, by reading.

**Cause.** The chunk's history vouched for any version whose number lay between two that it names, because merged entries hide versions. A dropped version's number can lie there too.

**Fix.** A block of another version must match the [64-bit check](../one-check.md) of the block that is wanted. The history is then not asked at all.
For a chunk that still has CRCs, the repair also compares the half of that hash which the drive already had, and a joiner is sent it for each lost block.
A block that has only its CRC is taken only if *both* versions' histories show that they have it, unchanged, from one ancestor (`types/src/ancestry.rs`). An ancestor counts if a history names it, or a later write of the same chain version.
The oldest entry of a history is never merged away, so this still holds after any number of restarts. Without that proof the block gives `EIO`, and `catena fsck --data` lists its file. A former member then keeps its copy,
and a joiner leaves the block on its drive, under a check that it fails. No command makes such a block readable. The chain's rollback marks would not have done: there are none below format level 5, which is where these blocks are.

An earlier attempt mended the history. In `f3b24875`, a version that the history does not name counted only if the next one that it names had the same chain version, and merging spared the last write of each chain version.
A tester showed that after four restarts all older writes then merged into one range, so that a returning drive's only good copy of a block was thrown away. Sparing only the latest three lost that block in another way,
when the drive had been away for more restarts than that. That loss needs fewer faults than this bug, and ordinary data, so we undid the fix.

**Test.** `test_a_repair_takes_no_block_of_a_write_that_the_chain_went_on_without` in `testing/regressions/test_corrupt_blocks.py`.
For a block that has only its CRC, `a_chunks_history_vouches_for_no_version_that_the_chain_went_on_without` in `crates/chain/tests/scenarios/main.rs`, and `a_joiners_block_that_may_be_of_a_dropped_write_is_kept_and_never_served` in `crates/chunks/src/tests/same_checksums.rs`.
