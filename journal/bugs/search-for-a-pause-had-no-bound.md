# Many descriptors or mappings made a pause late, and stopped the mount

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A cut-off host had 200 workers, with a large mapping and 5,000 shards each. They loaded an old byte for 11 s after another host's `fsync`.
And one idle process with 60,000 mappings of a long local path stopped everybody's calls for 15 to 30 s at a crash, and for 12 s at an upgrade.

**Found by.** Outside tests of the mount on a busy host, and of the guards between users.

**Cause.** The search for [a pause](../paused-mappers.md) read every descriptor and the whole `maps` of every process, on one thread, and the pause began only then.

**Fix.** Each process first gets a quick look, on up to eight threads, within [the budget](lost-lock-dropped-everyones-stores.md) that the search for a lock's holders has. Too many descriptors do not keep its mappings from being read.
One that exceeds the budget gets a whole look, on a thread that serves only its user. If that has not ended after 0.3 s, the process is paused until it does, provided that the mount is in its namespace, and the search goes on without it.
The supervisor's search for appenders leaves such processes to the last.

**Cost.** A process with thousands of descriptors or mappings can be paused although it does not use the mount, for as long as the whole looks at its user's processes take. Beside one, a pause takes 0.3 s longer to begin.
Such a process whose namespace lacks the mount, and that still has one of its files, is paused only when its whole look finds that.

**Test.** Both tests in `testing/regressions/test_large_processes.py`.
