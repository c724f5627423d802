# A crash with thousands of modified mapped files hangs the mount

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** Sixteen processes had stored to 6,000 mapped files when the serving process was killed. No `msync` returned in 120 s, and its successor had 8,396 threads. With 400 files the syncs took 4 s, and with 800 they took 45 s. Whether stores are lost is unknown.

**Found by.** An outside test of the mount.

**Cause.** Only partly traced. The successor drops all files' pages at once (`mount/src/adapter/recovery.rs`), and its pools grow by 1,024 threads each for jobs that look stuck.

**Fix.** [Waiting drops no longer poll](many-drops-overloaded-the-mount.md), which has not been shown to end this hang. Drop a bounded number of files at a time, and grow a pool only while its jobs use no processor.

**Test.** None, because it takes over 8,000 threads, which would slow every other test on the machine.
