# One `msync` blocks other files' page faults and lock releases

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** An `msync` of 600 scattered pages waited for a chain that was down. Page faults in other files, and the release of an `flock` at
`close`, then waited too, although they needed no chunk.

**Cause.** Write-backs, read-ahead and `RELEASE` share one queue in the kernel, of which 256 requests run at a time. One file's write-backs take them
all.

**Fix.** Not yet attempted. Raise `max_background` to its maximum, and queue a file's write-backs in the mount without a thread for each.

**Test.** `test_a_stalled_msync_leaves_other_files_alone` in `testing/regressions/test_mount_hangs.py`.
