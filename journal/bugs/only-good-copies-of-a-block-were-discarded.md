# The only good copies of a block were discarded when their servers returned

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two members were down until the chain was rebuilt from the third, which had one bad bit. When they returned,
the manager had them discard their copies. The block gave `EIO` for good.

**Found by.** Independent reviews of the control plane and of the drives and chains.

**Cause.** A copy with lost blocks counted as a full copy, servers forgot lost blocks at a restart, and a repair asked only
members.

**Fix.** Each drive saves a list of its chunks with lost blocks, and a joiner does so before it installs such a copy. Heartbeats
name the chains. While a member names a chain, the manager discards no copy of it, and tells that member which other drives have
one. A repair reads from those too. It takes a block of an older version if that has the right checksum and is known not to have
been overwritten.

**Cost.** A chain with a block that is lost for good keeps its former copies until the file is replaced or deleted. There is a new
file `lost` on the drive, which the previous release ignores, and a new field in the heartbeat and in the grant.

**Test.** `test_former_members_keep_their_copies_until_a_lost_block_has_been_repaired_from_them` in
`testing/regressions/test_corrupt_blocks.py`.
