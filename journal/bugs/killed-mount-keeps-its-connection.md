# A mount that is killed while it raises a size hangs its callers

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** A page fault was waiting for the drives when another host extended the file. All the mount's processes were then killed. The fault and a later `stat` hung, instead of failing.
The previous release passes this test, since it does not [follow sizes](../followed-sizes.md).

**Cause.** To raise [the remembered size](../remembered-size.md), the kernel locks the file's last page, and no signal ends that wait. The waiting thread keeps `/dev/fuse` open, so the kernel never fails the read that has locked the page.

**Fix.** None yet. Run `umount -f` on the mount point, which ends the calls even if it reports that the mount is busy. Do that before mounting there again, since `catena mount` begins with a `stat`.

One attempt failed. The raising thread closed its other descriptors, and used a second device for the same connection (`FUSE_DEV_IOC_CLONE`), so that closing the first would fail the read. The thread still waited for the page,
probably because the fault had sent another read, which nobody received. A process that outlives the mount could abort the connection instead.

**Test.** `test_calls_end_when_a_whole_mount_is_killed_while_it_raises_a_size` in `testing/regressions/test_mount_hangs.py` is expected to fail.
