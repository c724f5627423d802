# A client with no right to a volume pins its deleted files, and learns which inodes exist

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** The client claimed the volume's first thousand inodes. Meta told it which existed, and a deleted file's space did not come back.

**Cause.** Meta does not filter the claims with which such a client joins.

**Fix.** Not yet attempted. Report every claim as lost, unless the client may see that inode.

**Test.** `test_a_guest_does_not_learn_which_inodes_exist` and `test_a_guest_cannot_keep_a_deleted_files_space_in_use` in
`testing/regressions/test_hostile_clients.py`.
