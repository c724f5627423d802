# After a failover, a link that an earlier call had followed can give a change `ESTALE`

**Status:** partly fixed. **Kind:** needless error. **Area:** the kernel's cache.

**How it showed.** First by reading, and then with `bind` on a lab. A thread follows a symbolic link, which is later replaced. After a meta failover, that thread's next change by path is answered with `ESTALE`, although its path has no link.
The kernel repeats a call once, so a program sees the error only if it then loses a race to create the file, or binds a socket.

**Found by.** An outside reading of that fix.

**Cause.** No request marks the start of a call, so every link among a thread's last 64 lookups counts as a step of its path (`mount/src/kernel/trails.rs`).

**Fix.** Some requests mark the end of one: no call closes or lists a file between its walk and its change. So a thread's steps are forgotten at those.

**Still open** if the link was followed by a call that only walks, such as `stat` or `chdir`, and the thread has closed, listed and changed nothing since.
`stat("latest")` and then `bind("socket")` send the same lookups and checks as `bind("latest/../socket")`, whose link must be checked. Two ways of telling them apart were rejected, since each could let a late change destroy a published file:

- To forget the steps of a thread that has been idle for a second. A call can wait that long inside its walk, for a directory's lock, a core or another file system.
- To look for the link's name in the caller's path. A link on another file system can lead to it.

**Test.** `test_a_link_that_an_earlier_open_followed_fails_no_change` in `testing/regressions/test_late_changes_by_path.py`. `test_a_link_that_an_earlier_stat_followed_fails_no_change` is expected to fail.
