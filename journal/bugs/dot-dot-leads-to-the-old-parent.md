# After another host moves a directory, `..` leads to its old parent

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A process worked in a directory that another host moved. `getcwd` gave the old path, and `unlink("../state")` removed a file in the
old parent.

**Cause.** A directory under a new parent always got a new FUSE node, so the kernel never moved its own record of it.

**Fix.** A lookup of the new path now returns the old node, and the kernel moves its record. A new node is still used if the kernel could not do that:
in a rename, after a failed attempt, or for a hidden caller. Until the record is right, a path through `..` fails with `ESTALE`. The mount recognises such
a path by its two permission checks, of the directory and then of its old parent.

Two things remain. `getcwd` sends no request, so it gives the old path until this host uses the old or the new name. And threads outside the mount's PID
namespace all have the ID 0, so their requests cannot be paired, and **their `..` still leads to the old parent**.

**Cost.** A path through `..` looks up the directory's name, which is usually cached. A rename from the moved directory to its old parent makes the same two
checks, so the mount reads its paths. It fails with `ESTALE` only if one has a `..`, if it meets a symbolic link that has one, or if its caller cannot be inspected.

**Test.** `test_a_working_directory_follows_another_hosts_move`, `test_dot_dot_fails_until_a_moved_directorys_new_path_is_used` and
`test_a_file_can_be_renamed_from_a_moved_directory_to_its_old_parent` in `testing/regressions/test_stale_kernel_state.py`, and for what remains
`test_a_moved_working_directory_never_shows_its_old_place`.
