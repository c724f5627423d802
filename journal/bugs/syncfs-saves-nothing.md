# `syncfs` succeeds and saves nothing, unless the mount has `--syncfs`

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A file was written and left open, `syncfs` returned 0, and the host died. The file was empty. `sync -f` and `sync` do the same.

**Cause.** `fuse_sync_fs` in the kernel's `fs/fuse/inode.c` returns 0 at once unless `fc->sync_fs` is set. It is set for virtiofs and, from Linux 6.18, for mounts of the type `fuseblk`.

**Fix.** With `--syncfs`, the mount has that type, on an empty loop device. It answers by writing back mapped pages and syncing every file, and fails while any file has an error that no sync has reported.

That is not the default, because `fuseblk` brings a hang. Whoever drops the last reference to such a mount waits for the answer to `FUSE_DESTROY`, and cannot be killed. On Linux 7.3 this hung:

- the supervisor, when it unmounted while nobody served;
- a mount's process that was killed as the last in its mount namespace, for ever;
- `umount --lazy`, while a restarted serving process waited for the cluster.

The mount now avoids the first two, by keeping descriptors of itself and of its namespace until it exits. The third remains, and `umount -f` ends it.

**Still open** without the flag, and so before Linux 6.18, without root and without a loop device. Only giving up write-behind would help there.

**Cost.** With the flag, a host-wide `sync` waits during an outage, and the previous release's `catena remount` does not find the mount.

**Test.** `test_syncfs_saves_an_open_files_writes_or_fails` in `testing/regressions/test_write_guarantees.py` is expected to fail. The four tests after it use the flag.
