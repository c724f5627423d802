# An `open` with `O_CREAT` can be given a file that has been removed

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** It has not been seen. A thread's `CREATE` meets another host's file, and the kernel's repeated walk fails at a directory.
If the name is removed, and the same thread opens it with `O_CREAT` within a second, it gets the removed file.

**Found by.** Reading [the design of nodes](../one-node.md).

**Cause.** The file that a repeated lookup falls back on is known only by the thread and the name (`mount/src/kernel/retries.rs`), and not by the call.

**Fix.** None has been built. Forget it at any refusal of that thread's requests.

**Test.** None, because it needs two changes by other hosts between the requests of one `open`, and a test cannot hold the caller there.
