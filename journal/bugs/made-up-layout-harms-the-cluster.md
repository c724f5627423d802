# A made-up layout aborts `fsck`, and its deletions outlast revocation

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A client that may write only one volume committed a file of one byte with 2^41 chunks. `catena fsck` aborted for lack of memory.
After the file was deleted, meta deleted those chunks without end, also once the client was revoked.

**Cause.** Meta does not compare a commit's layout with the file's size or the cluster's capacity.

**Fix.** Not yet attempted. Refuse a commit that binds chunks past its size, or more than the drives could hold.

**Test.** `test_a_made_up_layout_neither_aborts_fsck_nor_causes_endless_deletions` in `testing/regressions/test_hostile_clients.py`.
