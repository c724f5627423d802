# A client with no right to a volume pins its deleted files, and learns which inodes exist

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** The client claimed the volume's first thousand inodes. Meta told it which existed, and a deleted file's space did not come back.

**Found by.** An independent review of security.

**Cause.** Meta does not filter the claims with which such a client joins.

**Fix.** Such a client's claims are reported as lost, and make no hold, unless they are on the volume's root or on a directory on the way to its own volumes.

**Test.** `test_a_guest_does_not_learn_which_inodes_exist` and `test_a_guest_cannot_keep_a_deleted_files_space_in_use` in
`testing/regressions/test_hostile_clients.py`.
