# `syncfs` succeeds on a file that lacks bytes, once another host has read it

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** After a restore, a program wrote to the intact chunk of a file that lacked its end, and another host read the file. `syncfs` then succeeded, while `fsync` and `close` gave `EIO`.

**Found by.** A test of the fixes to merges and restores.

**Cause.** `sync_all` checks only the files whose write lease the host still has.

**Fix to try.** Also check the files of the open handles that may have written, as `close` does.

**Test.** None yet: it has been shown only by a script. It needs a restore that leaves a file short.
