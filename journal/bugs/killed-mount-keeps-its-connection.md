# A mount that is killed while it raises a size hangs its callers

**Status:** partly fixed. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** A page fault was waiting for the drives when another host extended the file. All the mount's processes were then killed. The fault and a later `stat` hung, instead of failing.
So did a new `catena mount` there, which begins with a `stat`. The previous release passes this test, since it does not [follow sizes](../followed-sizes.md).

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** To raise [the remembered size](../remembered-size.md), the kernel locks the file's last page, and no signal ends that wait. The waiting thread keeps `/dev/fuse` open, so the kernel never fails the read that has locked the page.
A drop of pages waits in the same way.

**Fix.** Each mount starts a guard: a process in a session of its own, which does not have the device. Once `/proc` has shown for 2 s that only dead processes have the connection open, the guard aborts it.
`catena mount` does the same for an earlier mount on its directory, before the `stat`.

An earlier attempt failed. The raising thread used a second device for the same connection (`FUSE_DEV_IOC_CLONE`), so that closing the first would fail the read. The thread still waited for the page,
probably because the fault had sent another read, which nobody received. The kernel has no other way to end a connection when a process dies, and no message that raises a size without locking a page.

**Cost.** One more process for each mount. It looks at two files five times a second, and looks through all processes when the one that it watches has ended.

**What remains.** Killing a whole container or systemd service kills the guard too. The calls then wait until the next `catena mount` that can see the dead process, or until `umount -f`, which ends them even if it reports
that the mount is busy. Before Linux 6.16, `/proc` does not name a descriptor's connection. The guard goes by the file of request slots there, but the next `catena mount` cannot help.

**Test.** `test_calls_end_when_a_whole_mount_is_killed_while_it_raises_a_size` and the test after it in `testing/regressions/test_mount_hangs.py`.
`test_calls_end_when_a_mount_is_killed_with_its_guard` there is expected to fail.
