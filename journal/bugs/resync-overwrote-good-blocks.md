# A resync overwrote good copies of a block with a corrupt one

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** One drive had a flipped bit, and the power failed during a small overwrite. That drive had the newest version,
so the others copied the chunk from it, and the block was then lost on all three.

**Found by.** An independent review of the drives and chains.

**Cause.** A copy named the blocks that its source had lost, and the joiner stored those as corrupt, whatever it held itself.

**Fix.** The copy also carries the checksum that each lost block should have. The joiner keeps its own block wherever that has the
same checksum and is known not to have been overwritten, without reading it. The members then repair themselves from it. And a
write [no longer makes a corrupt block part of the newest version](write-into-unreadable-block-destroyed-it.md).

**Cost.** A new field in the copy's message. Both servers must run this release.

**Test.** `test_a_joiner_keeps_its_own_copy_of_a_block_that_every_member_has_lost`,
`test_a_corrupt_copy_with_the_newest_version_neither_spreads_nor_blocks_the_chain` and
`test_an_unreadable_copy_with_the_newest_version_does_not_spread` in
`testing/regressions/test_corrupt_blocks.py`, and `a_copy_with_lost_blocks_keeps_those_that_the_drive_already_has` in
`crates/chunks/src/tests/damage.rs`.
