# After a failover, a link that an earlier call had followed can give a change `ESTALE`

**Status:** open. **Kind:** needless error. **Area:** the kernel's cache.

**How it showed.** By reading. A thread follows a symbolic link, which is later replaced. After a meta failover, that thread's next change by path is answered with `ESTALE`, although its path has no link.
The kernel repeats a call once, so a program sees the error only if it then loses a race to create the file, or binds a socket.

**Found by.** An outside reading of that fix.

**Cause.** No request marks the start of a call, so every link among a thread's last 64 lookups counts as a step of its path (`mount/src/kernel/trails.rs`).

**Fix.** None has been built. Forget the steps of a thread that has been idle for a second while its session was valid.

**Test.** None, because the error has not been produced on a lab yet.
