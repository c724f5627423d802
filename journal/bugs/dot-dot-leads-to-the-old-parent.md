# After another host moves a directory, `..` leads to its old parent

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A process worked in a directory that another host moved. `getcwd` gave the old path, and `unlink("../state")` removed a file in the
old parent.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The kernel resolves `..` by its own record, and moves that only if a lookup in the new parent returns the old FUSE node. A directory under a new
parent always got a new node.

**Fix.** A lookup of the new path returns the old node, except in a rename or after a failed attempt. And every path that starts in the directory
begins with a `GETATTR` for it. If the directory has moved, the mount looks up the new path itself before it replies (`mount/src/adapter/moves.rs`), so `..` is right for
every caller. That fails if a lock stays taken for a second. A path through `..` then gives `ESTALE`.

What is left is the kernel's. **`getcwd` gives the old path until this host uses the directory, or its old or new name.** The system call (`SYSCALL_DEFINE2(getcwd, ...)` in `fs/d_path.c`) tests `d_unlinked(pwd.dentry)` and calls `prepend_path`,
under `rcu_read_lock()`, so it sends no request. The other host's rename would have to wait until every host that knows the directory had dropped its name. `fuse_reverse_inval_entry`
does that under `inode_lock_nested(parent, I_MUTEX_PARENT)`, which a call that waits for that rename can hold. It would also unmount whatever is mounted below the directory. This was not built.

**Cost.** One lookup, usually cached, each time a directory's `ctime` has changed. After a move, the new parent is listed to find the name. If a rename has used the new path first,
`getcwd` in the old node gives `ENOENT`.

**Not built.** The mount hears of the move if it has a lease on the directory, and could then look the new path up by itself. That would only shorten the time for which `getcwd` is wrong.

**Test.** `test_a_moved_working_directory_never_shows_its_old_place` and its neighbours in `testing/regressions/test_stale_kernel_state.py`.
`test_getcwd_follows_another_hosts_move_once_the_directory_is_used` in `testing/regressions/test_kernels_own_answers.py` pins the kernel's part.
