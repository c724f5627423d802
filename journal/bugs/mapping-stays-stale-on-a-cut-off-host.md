# A mapping can stay stale on a host whose mount is frozen or dead

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Long after the host's lease had ended, and another host had overwritten and synced the file, a mapping still gave the old
bytes.

**Found by.** An independent review of the mount; the previous release's documents already admitted it.

**Cause.** There are three. The drop of a file's pages waits behind the write-back of a modified page. After a crash, the new serving
process drops pages only once it has reached the cluster. While the serving process is frozen, nothing watches its lease.

**Fix.** A drop begins 2 s before the lease ends, and write-backs are answered at once while it lasts. The supervisor drops the pages of
open files when the serving process has died, or has not run by then. It goes around the pages that wait for a request.

A mapping was also stale during its own host's truncate, with no fault. The kernel writes no page back then (`fuse_set_nowrite`), so a drop cannot finish, and the truncate gave
the lease back all the same. Now such a truncate releases its lease in the very call that changes the size (`then_own`). That call goes ahead of the others that wait, and its reply grants ownership.
Recalls wait until the truncate has returned and the drop has ended. Limits of 0.25 s, 15 s and 60 s used to give the lease back with the drop unfinished. [They are gone](../stores-across-hosts.md).

**Cost.** Other hosts wait for such a truncate and its drop. If another host has unsynced stores too, the truncate gives `ETXTBSY`.

**The kernel's part.** A load of a mapped page does not enter the kernel, and FUSE gives pages no expiry time. A new fault on a cached page makes no request either:
`fuse_file_vm_ops` has `.fault = filemap_fault` and `.map_pages = filemap_map_pages` (`fs/fuse/file.c:2609` in 6.12.124).
So some process of the mount must run to stop it. Pages stay if the supervisor is frozen or killed too, and for a moment after a whole machine thaws.

`invalidate_inode_pages2_range` in `mm/truncate.c` waits for each modified page in turn, and cannot skip one. While no process serves write-backs, the supervisor spends a thread on each,
and stops at about a hundred. It then [pauses](../paused-mappers.md) the users of the mapped files until a whole drop has succeeded, and does the same if its drop is slow.
A handover whose last drop stops there is tried again under a pause.

A modified page that the drop has reached cannot be loaded, but [`sendfile` could take it](sendfile-takes-a-modified-page-of-a-frozen-mount.md). So the processes that have its file open are paused too.

**Test.** `test_a_frozen_serving_process_leaves_no_old_page_behind_many_modified_ones` in `testing/regressions/test_stale_mappings.py`, and most of `test_paused_mappers.py`.
`test_a_mapping_does_not_outlive_its_hosts_lease` in `testing/regressions/test_stale_kernel_state.py`, and `test_a_mapping_is_current_while_hosts_with_modified_pages_truncate_the_file` in `test_store_order.py`.
`test_the_kernel_keeps_a_mapping_usable_while_its_whole_mount_is_frozen` in `test_stale_mappings.py` pins the kernel's part.
