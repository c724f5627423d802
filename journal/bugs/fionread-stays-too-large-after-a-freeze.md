# `FIONREAD` stays too large on a host that was frozen during a truncate

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had logs of 30 bytes open for reading, and was frozen for 12 s. Other hosts appended to them, and truncated them to 5 bytes. 7.5 s after the thaw, `FIONREAD` still gave 30, and twice 62. Reads were right.

**Found by.** An outside test of tailed logs, on 3 labs of 12. One of those ran `59ebed6e`, and so lacked [the changes to them](../tailed-logs.md), though it did not give 62.

**Cause.** By reading: if the session rejoins before the sizes have been inflated, `resume_file` (`mount/src/adapter/sizes/following.rs`) only raises the kernel's size. The 62 is probably the size in a notice from before the freeze.

**Fix.** None has been built. Lower the size too if the fetched one is smaller, and ignore a notice's size once the lease has ended.

**Test.** None. With one file it did not show in 22 runs.
