# A mapping through an overlay stays stale after a fault

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A reader had mapped a file through an overlay whose lower layer was the mount, and another process had modified some of its pages. The serving process was frozen. The reader loaded old bytes after another host's `fsync`.

**Found by.** An outside test of training jobs under faults.

**Cause.** The pages could not be dropped in time, so their users had to be [paused](../paused-mappers.md). The search goes by the mount's device, and `/proc/PID/maps` shows the overlay's.

**Fix.** The search takes the overlays from each namespace's `mountinfo`. A mapping or a descriptor of any overlay counts if it shows the inode number in question, which an overlay takes from its layer, apart from the top bits that `xino` uses.
If a layer's path lies on the mount as text, every file of that overlay counts, since with `metacopy` or data layers the number is another file's.

**The first fix** had only the second rule, and only for mappings. The kernel shows a layer's path as it was given, and resolving it could wait for the very mount that has failed.
So it missed a path that was relative, led through a symbolic link, or was in a third namespace, and any process that only had the file open for `sendfile`.
Two more slips were found by reading it. A container's root counted if its layers' path on the host began like the mount's path inside (`a_containers_root_is_judged_by_the_hosts_paths`).
And one process's list of mounts stood for its whole namespace, although a chrooted one sees only a part.

**Cost.** A pause for any file also stops the processes that use any file of an overlay whose layer's path lies on the mount. It also stops one that uses another overlay's file with the same inode number.
So several mounts can pause one process. Only one of them can trace it, and the others use `SIGSTOP`.

**One mount resumed a process that another had stopped.** In one run of ten beside other labs, a paused process ran after all, and `sendfile` gave old bytes. Forcing the order gave the same result, with no overlay.
Two mounts had sent `SIGSTOP`, because a third mount or a debugger was the tracer. The kernel does not count stops, so the `SIGCONT` of the first to finish let the process run until the other repeated its signal, up to 50 ms later.
Each such mount now keeps a shared lock on the process's `/proc/PID/personality`, and only the last sends `SIGCONT` (`mount/src/fuse/paused/stoppers.rs`). That costs one descriptor for each process that cannot be traced.
A lock on the process's PID namespace would also be seen through other instances of `/proc`, but any user could take it, and so keep another's process stopped.

**Still open** for a process that cannot be traced, if it gets any other `SIGCONT`: from a user, from a mount of an earlier release or with another instance of `/proc`, or because a mount that had stopped it dies.
It can then run for 50 ms. The last of these signals is what keeps a pause from outliving its mount, and the kernel sends it whatever the locks say.

It is also open for an overlay that no process's `mountinfo` lists: after `umount --lazy`, or if every process of its namespace is chrooted below its mount point. An outside test of the second fix found the latter.
So it is for a descriptor before Linux 5.8, whose `statx` names no mount, and if `metacopy` or data layers are combined with a path that does not lie on the mount as text.

**Fix to try.** Count the inode number on any anonymous device that is not listed. The kernel's internal file systems must be left out first: a `memfd` has a small inode number too, and Catena's own processes have such files open.

**Test.** `test_a_mapping_through_an_overlay_gives_no_old_bytes`, `test_a_mapping_through_an_overlay_on_a_symbolic_link_gives_no_old_bytes` and
`test_sendfile_through_an_overlay_on_a_relative_path_gives_no_old_bytes` in `testing/regressions/test_paused_mappers.py`. That file also has `test_a_mount_does_not_resume_a_process_that_another_has_stopped_too`.
`test_a_job_that_is_chrooted_below_its_overlay_is_paused` and `test_the_death_of_a_mount_does_not_resume_a_process_that_another_has_stopped_too` are expected to fail.
