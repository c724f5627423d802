# `syncfs` succeeds and saves nothing

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A file was written and left open, `syncfs` returned 0, and the host died. The file was empty. `sync -f` and `sync` do the same.

**Cause.** The kernel does not send the call to an ordinary FUSE mount.

**Fix.** Not yet attempted. From Linux 6.18 the kernel sends it to a mount of the type `fuseblk`. Mount as that, and answer by syncing every file.
Before 6.18, and without root, only turning off write-behind helps.

**Test.** `test_syncfs_saves_an_open_files_writes_or_fails` in `testing/regressions/test_write_guarantees.py`.
