# One `msync` blocked other files' page faults and lock releases

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** An `msync` of 600 scattered pages waited for a chain that was down. Page faults in other files, and the release of an
`flock` at `close`, then waited too, although they needed no chunk.

**Found by.** An independent review of the mount.

**Cause.** Write-backs, read-ahead and `RELEASE` share one queue in the kernel, of which 256 requests run at a time. One file's write-backs
take them all.

**Fix.** An owner answers write-backs at once and queues them, up to 64 MiB. If a write-back has waited for 2 s all the same, the file's
pages are dropped. All its write-backs are then answered, and no page is read again until they have been applied. The kernel now runs 1,536
such requests at a time.

**Cost.** During an outage the queue can hold as much as the kernel allows to be modified at once.

**Test.** `test_a_stalled_msync_leaves_other_files_alone` in `testing/regressions/test_mount_hangs.py`.
