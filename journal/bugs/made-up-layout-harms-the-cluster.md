# A made-up layout aborts `fsck`, and its deletions outlast revocation

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A client that may write only one volume committed a file of one byte with 2^41 chunks. `catena fsck` aborted for lack of memory.
After the file was deleted, meta deleted those chunks without end, also once the client was revoked.

**Found by.** An independent review of security.

**Cause.** Meta does not compare a commit's layout with the file's size or the cluster's capacity.

**Fix.** Meta cannot tell a made-up layout from a real one, and a refused commit would lose writes. So nothing now costs time or memory for each
chunk that is only named. For a garbage record with over four chunks for each chain, meta lists the chains and deletes what it finds. `catena fsck` and
`catena restore volume` keep bits only for chunks that exist, and stop early in a long run that is mostly missing. A chain that does not exist has no chunks.
`catena locate` asks for `--offset` above 64 TiB.

**Cost.** If over 16,384 chunks of a volume are missing, `catena fsck` still names each file, but may count too few of the chunks of one that is mostly missing.

**Test.** `test_a_made_up_layout_neither_aborts_fsck_nor_causes_endless_deletions` in `testing/regressions/test_hostile_clients.py`.
`a_file_with_many_chunks_on_each_chain_is_collected_and_its_remaining_chunks_are_spared` in `crates/catena/tests/files/fsck.rs` covers real chunks.
