# A repair took a block of a write that the chain had gone on without

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A chain's last member committed an unfinished overwrite and went down, and `catena trust` brought the chain back from the other two, without that write.
Another part of the chunk was written, and the first block then became corrupt on both. When the third drive returned, reads gave the bytes of the dropped write.
It needs [data whose blocks have equal checksums](old-block-with-the-same-checksum-was-served.md). No release had this bug.

**Found by.** An outside tester of drives and chains, by reading.

**Cause.** The chunk's history vouched for any version whose number lay between two that it names, because merged entries hide versions. A dropped version's number can lie there too.

**Fix.** None. In `f3b24875`, a version that the history does not name counted only if the next one that it names had the same chain version, and merging spared the last write of each chain version.
A tester showed that after four restarts all older writes then merged into one range, so that a returning drive's only good copy of a block was thrown away. Sparing only the latest three lost that block in another way,
when the drive had been away for more restarts than that. That loss needs fewer faults than this bug, and ordinary data, so we undid the fix. A sound one needs room in the chunk's state for the end of every chain version.

**Test.** `a_chunks_history_vouches_for_no_version_that_the_chain_went_on_without` in `crates/chain/tests/scenarios/main.rs` is expected to fail. The test after it guards against the first loss.
