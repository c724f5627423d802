# A write into an unreadable block was acknowledged, and destroyed the block

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Reads of a block failed on all replicas for two seconds. An append to it and its `fsync` succeeded meanwhile.
Afterwards the new bytes and the older ones gave `EIO` for good.

**Found by.** An independent review of the drives and chains.

**Cause.** A drive that could not read the rest of a block staged it with a checksum that cannot match, and reported success. The
commit then freed the old block.

**Fix.** A drive refuses to stage a write whose edge block is corrupt. The head reads the edge blocks before it orders a write,
repairs them if need be, and refuses the write if no drive has them. Each other member gets a bad edge block from the others
before it stages the write. If that fails for six seconds, its drive stops and is opened again, with the old version in place.
Only a joiner may still store such a block as corrupt, and it repairs the block as soon as it is a member.

**Cost.** The head reads a write's edge blocks before it forwards the write, and not meanwhile. A file that is cut inside a
block that is lost everywhere [cannot grow](lost-last-block-blocked-the-whole-file.md).

**Test.** `test_a_write_into_a_block_that_no_replica_can_read_fails_and_destroys_nothing` and
`test_a_write_into_a_block_that_one_replica_can_read_is_readable_on_the_others` in `testing/regressions/test_corrupt_blocks.py`,
and `a_patch_of_a_corrupt_block_is_staged_once_the_block_is_supplied` in `crates/chunks/src/tests/damage.rs`.
