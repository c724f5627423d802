# `syncfs` succeeds and saves nothing, where the mount cannot have the type `fuseblk`

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A file was written and left open, `syncfs` returned 0, and the host died. The file was empty. `sync -f` and `sync` did the same.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** `fuse_sync_fs` in the kernel's `fs/fuse/inode.c` returns 0 at once unless `fc->sync_fs` is set. It is set for virtiofs and, from Linux 6.18, for mounts of the type `fuseblk`.

**Fix.** A writable mount has that type, on an empty loop device, wherever it can. It answers by writing back mapped pages and syncing every file, and fails while any file has an error that no sync has reported.
Its source is still `catena`, which `mount -a` needs. `--syncfs=false` gives a plain mount.

`fuseblk` brings a danger. Whoever drops the last reference to such a mount waits for the answer to `FUSE_DESTROY`, and cannot be killed. On Linux 7.3 three things hung, and no longer do:

| What hung | What prevents it |
|---|---|
| The supervisor, when it unmounted while nobody served | It keeps a descriptor of the mount until it exits |
| A mount's process that was killed as the last in its mount namespace | Each process keeps a descriptor of the namespace, queued on a socket so that it is closed after a `/dev/fuse` that is on its way to a new supervisor |
| `umount`, or the last user of a detached mount, while the serving process was frozen or its successor waited for the cluster | The supervisor sees that the kernel no longer has the root, and answers within 0.2 s |

Before Linux 6.18, and without a loop device, the mount [buffers no writes](../one-kind-of-mount.md#without-syncfs), unless an operator sets `buffer-without-syncfs`.

**What is left is the kernel's:** on such a mount, `syncfs` does not save stores to a mapping. It sends no request (`fs/fuse/inode.c:730` in Linux 6.12), and waits for no page.
A page that the mount kept dirty would tell it of a `syncfs`, but the call does not wait for that page: `sync_inodes_sb` returns at once for a file system with `SB_I_NO_DATA_INTEGRITY`, which FUSE sets.
`FUSE_HAS_SYNCFS`, which lets a privileged plain mount ask for the request, has been accepted for FUSE 7.47. Linux 7.3 has 7.46, so we could not try it.

**Cost.** Each mount uses a loop device, and has that device's number, so its directory in `/sys/fs/fuse/connections` is `major << 20 | minor` and not the minor number alone. A host-wide `sync` waits during an outage if the mount has unsynced writes. It also waits for a serving process that is frozen or being restarted, and `umount` waits if both processes are frozen, unless it has `-f`.
The previous release's `catena remount` does not find such a mount, so [the package moves it first](package-downgrade-left-mounts-behind.md).

**Still open.** The call succeeds, so those stores can be lost in silence. The mount could fail closed, by refusing shared mappings of writable descriptors where no `SYNCFS` comes, unless the operator allows them.
That would refuse programs that work today. A dirty page of a loop device, whose write-back `sync` does wait for, is untried.

**Test.** `test_syncfs_on_a_plain_mount_saves_a_store_or_fails` in `testing/regressions/test_unsaved_writes.py` is expected to fail.
`test_syncfs_saves_an_open_files_writes_or_fails_without_a_loop_device` in `testing/regressions/test_write_guarantees.py` and the tests after it.
`test_the_kernel_ends_syncfs_on_a_plain_mount_without_asking_it_or_saving_a_store` in `test_kernel_limits.py` shows that no request comes.
