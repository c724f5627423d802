# A repair overlooked a former member's last acknowledged write

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two members were killed just after a write. The chain was rebuilt from the third, which had a corrupt block, and the chunk was
written again elsewhere. The two returned with good copies of the block, but it went on giving `EIO`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A drive records a commit up to 50 ms late, so the two had the write only as staged. A [repair from former members](only-good-copies-of-a-block-were-discarded.md)
read the newest version or their committed one, and they had neither.

**Fix.** If a block is still missing, the repair also reads a former member's staged version. It uses that version only if the chunk's history names it, since a
staged write may have been dropped.

**Cost.** The history names the chunk's last 32 versions, and a few older ones. Any other staged version is not used.

**Test.** `test_former_members_keep_their_copies_until_a_lost_block_has_been_repaired_from_them` in `testing/regressions/test_corrupt_blocks.py`, whenever the kill comes within those 50 ms.
