# A mapping through an overlay stays stale after a fault

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A reader had mapped a file through an overlay whose lower layer was the mount, and another process had modified some of its pages. The serving process was frozen. The reader loaded old bytes after another host's `fsync`.

**Found by.** An outside test of training jobs under faults.

**Cause.** The pages could not be dropped in time, so their users had to be [paused](../paused-mappers.md). The search goes by the mount's device, and `/proc/PID/maps` shows the overlay's.

**Fix.** The search takes from each namespace's `mountinfo` the overlays that have a layer on the mount. Every mapping of such an overlay counts as one of the file in question.

**Cost.** A pause for any file also stops the processes that map any file of such an overlay, including a container whose root it is.

**Still open.** The kernel shows a layer's path as it was given, and resolving it could wait for the very mount that has failed. So an overlay is missed if that path was relative, led through a symbolic link, or was in a third namespace.
Nor is a process found that has the file open through an overlay for `sendfile`, and maps nothing of it.

**Test.** `test_a_mapping_through_an_overlay_gives_no_old_bytes` in `testing/regressions/test_paused_mappers.py`. `test_a_mapping_through_an_overlay_on_a_symbolic_link_gives_no_old_bytes` is expected to fail.
