# A snapshot can give `ESTALE` after another host has moved its directory

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A host read a file in a snapshot. Another host moved the snapshot's directory to another parent. While the first host kept renaming unrelated files between directories,
about four in ten opens of the new path gave `ESTALE`, some of them three times running. The previous release does the same.

**Found by.** An outside tester of the promises, with random calls and no faults.

**Cause.** The kernel allows a directory one parent, and cannot move it while any rename between directories runs. A live directory then gets a new FUSE node, and so does its `.snapshots`.
But a view's node is always its inode number. So the kernel must move the snapshot's root to the new `.snapshots`, and fails for the same reason.

**Fix.** None. Two were considered, and neither was built. A second node for the root would need one for each directory below it, and the mount keeps no record of views.
Invalidating the old entry does nothing while a file below it is open, and would detach whatever is mounted there. Repeat the call: it works at the first moment without such a rename.

**Cost.** None.

**Test.** `test_a_snapshot_of_a_moved_directory_can_be_read_beside_renames` in `testing/regressions/test_stale_kernel_state.py` is expected to fail.
