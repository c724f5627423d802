# An `open` with `O_CREAT` can be given a file that has been removed

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A thread's `CREATE` meets another host's file, and the kernel's repeated walk fails at a directory.
If the name is removed, and the same thread opens it with `O_CREAT` within a second, it gets the removed file.

**Found by.** Reading [the design of nodes](../one-node.md).

**Cause.** The file that a repeated lookup falls back on is known only by the thread and the name (`mount/src/kernel/retries.rs`), and not by the call.

**Fix.** No request marks the end of a call, so the mount forgets that file wherever the repeated walk may end or turn aside (`mount/src/adapter/retried_opens.rs`): at a refusal, at a request that is no part of a walk,
at a directory that the caller may not search or that is no ancestor of the name, at a link that may lead out of the mount, and at another user's file in a sticky directory.
An `open` through such a link, or of such a file, therefore gives `ESTALE` if it loses the race twice, and changes nothing.
Removing the fallback was tried instead, and failed 1 open in 3,696 of a lock file with `ESTALE`. Comparing each directory's mode with a recorded one was rejected, because the mode can have changed before it is recorded.

`openat2` did not count as a creating `open`, because its flags are in memory. It now has the fallback too, and so has a 32-bit program's `openat`.

**Test.** `testing/regressions/test_retried_opens.py`. It holds the caller between its two walks with a path that leads through a frozen mount.
