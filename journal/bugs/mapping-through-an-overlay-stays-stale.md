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
So two mounts can pause one process, and the second must then use `SIGSTOP`. In one run of ten beside other labs, such a process ran after all, and `sendfile` gave old bytes. Probably a third pause's `SIGCONT` had resumed it, which lasts for up to 50 ms. That has not been traced, and no test shows it: the tests now use different inode numbers, so that their labs do not pause each other's readers.

**Still open** for an overlay that no process's `mountinfo` lists: after `umount --lazy`, or if every process of its namespace is chrooted below its mount point. An outside test of the second fix found the latter.
So it is for a descriptor before Linux 5.8, whose `statx` names no mount, and if `metacopy` or data layers are combined with a path that does not lie on the mount as text.

**Fix to try.** Count the inode number on any anonymous device that is not listed. The kernel's internal file systems must be left out first: a `memfd` has a small inode number too, and Catena's own processes have such files open.

**Test.** `test_a_mapping_through_an_overlay_gives_no_old_bytes`, `test_a_mapping_through_an_overlay_on_a_symbolic_link_gives_no_old_bytes` and
`test_sendfile_through_an_overlay_on_a_relative_path_gives_no_old_bytes` in `testing/regressions/test_paused_mappers.py`. `test_a_job_that_is_chrooted_below_its_overlay_is_paused` is expected to fail.
