# A repair took a block of a write that the chain had gone on without

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A chain's last member committed an unfinished overwrite and went down, and `catena trust` brought the chain back from the other two, without that write.
Another part of the chunk was written, and the first block then became corrupt on both. When the third drive returned, reads gave the bytes of the dropped write.
It needs [data whose blocks have equal checksums](old-block-with-the-same-checksum-was-served.md). No release had this bug.

**Found by.** An outside tester of drives and chains, by reading.

**Cause.** The chunk's history vouched for any version whose number lay between two that it names, because merged entries hide versions. A dropped version's number can lie there too.

**Fix.** A version that the history does not name counts only if the next one that it names has the same chain version. Merging spares the last writes of the latest three chain versions.
At first it spared all. A tester who attacked the fix showed that after four restarts all older writes then merged into one range, so that a returning drive's only good copy of a block was thrown away.

**Cost.** Up to three of a chunk's eight merged ranges are kept for this. A copy that is over 32 writes and three chain versions behind may repair none of the blocks that every member has lost.

**Test.** `a_chunks_history_vouches_for_no_version_that_the_chain_went_on_without` and the test after it, in `crates/chain/tests/scenarios/main.rs`.
