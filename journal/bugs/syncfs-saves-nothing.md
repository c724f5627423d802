# `syncfs` succeeded and saved nothing

**Status:** kernel limit. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A file was written and left open, `syncfs` returned 0, and the host died. The file was empty. `sync -f` and `sync` did the same.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** `fuse_sync_fs` in the kernel's `fs/fuse/inode.c` returns 0 at once unless `fc->sync_fs` is set (line 730 in Linux 6.12). It is set for virtiofs and, from Linux 6.18, for mounts of the type `fuseblk`.

**Fix.** A writable mount has that type, on a loop device, wherever it can. It answers by writing back mapped pages and syncing every file, and fails while any file has an error that no sync has reported.
From Linux 6.18 the kernel sends it `SYNCFS`. Before that, [a dirty page of the loop device](../syncfs-through-the-loop-device.md) holds both calls until the same work is done.
The mount's source is still `catena`, which `mount -a` needs.

`fuseblk` brings a danger. Whoever drops the last reference to such a mount waits for the answer to `FUSE_DESTROY`, and cannot be killed. On Linux 7.3 three things hung, and no longer do:

| What hung | What prevents it |
|---|---|
| The supervisor, when it unmounted while nobody served | It keeps a descriptor of the mount until it exits |
| A mount's process that was killed as the last in its mount namespace | Each process keeps a descriptor of the namespace, queued on a socket so that it is closed after a `/dev/fuse` that is on its way to a new supervisor |
| `umount`, or the last user of a detached mount, while the serving process was frozen or its successor waited for the cluster | The supervisor sees that the kernel no longer has the root, and answers within 0.2 s |

**What is left is the kernel's.**

- **On a mount of the type `fuse`, `syncfs` does not save stores to a mapping.** A mount has that type if the host has no loop device, if `syncfs` is false, or if release 0.3.0 mounted it before Linux 6.18. It buffers no writes, unless an operator sets `buffer-without-syncfs`.
  `sync_filesystem` in `fs/sync.c` can wait for three things: pages, `sync_fs` and the block device. Such a mount has no device, and gets no `SYNCFS`.
  Before Linux 6.16 a page's write-back ends as soon as the kernel has copied it (`fuse_writepage_locked` in `fs/fuse/file.c`). In 7.3, `sync_inodes_sb` does not wait for a file system with `SB_I_NO_DATA_INTEGRITY`, which FUSE sets.
  Nor can the mount refuse only the mappings at risk: `mmap` sends no request, and `FUSE_DIRECT_IO_ALLOW_MMAP` also governs read-only ones. Call `msync` or `fsync` there.
- **Before Linux 6.18, `syncfs` reports a loss once through each open file**, as on a local disk: it ends with `errseq_check_and_advance(&sb->s_wb_err, &file->f_sb_err)` in `fs/sync.c`.
  So of two threads that wait in `syncfs` on *one* open file, only one may get the error. After the death of all the mount's processes, only the first call through each open file fails.
  If the mount point is covered or detached, or the whole mount dies on Linux 6.16 or 6.17, only one of all the waiting calls fails. The journal entry has the reasons.

**Cost.** Each mount uses a loop device, and has that device's number, so its directory in `/sys/fs/fuse/connections` is `major << 20 | minor` and not the minor number alone. A host-wide `sync` waits during an outage if the mount has unsynced writes. It also waits for a serving process that is frozen or being restarted, and `umount` waits if both processes are frozen.

**Test.** `testing/regressions/test_sync_block.py`, which `make test-kernels` runs on Linux 6.1 and 6.12, with `sync` too.
`test_syncfs_saves_an_open_files_writes_or_fails_without_a_loop_device` in `testing/regressions/test_write_guarantees.py` and the tests after it.
`test_the_kernel_ends_syncfs_on_a_plain_mount_without_asking_it_or_saving_a_store` and `test_syncfs_reports_a_failed_write_back_once_through_each_open_file` in `test_kernel_limits.py` pin the limits.
