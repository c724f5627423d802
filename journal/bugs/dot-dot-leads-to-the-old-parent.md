# After another host moves a directory, `..` leads to its old parent

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A process worked in a directory that another host moved. `getcwd` gave the old path, and `unlink("../state")` removed a file in the
old parent.

**Cause.** A directory under a new parent always gets a new FUSE node, so the kernel never moves its own record of it.

**Fix.** Not yet attempted. Return the old node, as is done within one parent, and look the new path up when the directory's lease is recalled. The
kernel resolves `..` without a request, so a short window may remain.

**Test.** `test_a_working_directory_follows_another_hosts_move` in `testing/regressions/test_stale_kernel_state.py`.
