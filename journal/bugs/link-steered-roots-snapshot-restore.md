# A user's link steered root's `snapshot restore` into another user's files

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** Root restored a path in a user's snapshot, where one directory was her symbolic link into another user's snapshot. She
got copies of his private files, and with `--replace` his live files were replaced by old ones.

**Found by.** An independent review of security.

**Cause.** The command resolved every link in the source and the destination first. Its careful opens saw only the result. `snapshot
create`, `delete` and `schedule` followed links too.

**Fix.** All the snapshot commands walk a path name by name. They follow a link only if nobody but root and the caller could have changed
it, or a directory on the way to it. That rules out a link in a sticky directory, even root's own, which a user can move there.

**Cost.** A path through a link in a directory that others can write is refused, and must be given without the link.

**Test.** `no_users_link_steers_roots_commands_into_another_users_files` in `crates/catena/tests/mount/snapshots.rs`, and
`test_roots_link_that_a_user_has_moved_into_a_sticky_directory_is_not_followed` in `testing/regressions/test_hostile_users.py`.
