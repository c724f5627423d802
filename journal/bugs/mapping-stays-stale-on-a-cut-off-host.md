# A mapping can stay stale on a host whose mount is frozen or dead

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Long after the host's lease had ended, and another host had overwritten and synced the file, a mapping still gave the old
bytes.

**Found by.** An independent review of the mount; the previous release's documents already admitted it.

**Cause.** There are three. The drop of a file's pages waits behind the write-back of a modified page. After a crash, the new serving
process drops pages only once it has reached the cluster. While the serving process is frozen, nothing watches its lease.

**Fix.** A drop begins 2 s before the lease ends, and write-backs are answered at once while it lasts. The supervisor drops the pages of
open files when the serving process has died, or has not run by then. It goes around the pages that wait for a request.

A mapping was also stale during its own host's truncate, with no fault. The kernel writes no page back then (`fuse_set_nowrite`), so a drop cannot finish, and the truncate gave
the lease back all the same. Now such a truncate releases its lease in the very call that changes the size (`then_own`). That call goes ahead of the others that wait, and its reply grants ownership.
Recalls wait until the truncate has returned and the drop has ended. Wherever a lease still goes back with its drop unfinished, the serving process first goes around the modified pages.

**Cost.** Other hosts wait for such a truncate and its drop, for up to 15 s. Going around takes a thread for each page, up to 1,024 in all, but an owner's truncate no longer needs it.

**What remains.** A load of a mapped page does not enter the kernel, and FUSE gives pages no expiry time. A new fault on a cached page makes no request either: `fuse_file_vm_ops` has `.fault = filemap_fault` and `.map_pages = filemap_map_pages`.
So some process of the mount must run to stop it. Pages stay if the supervisor is frozen or
killed too, and for a moment after a whole machine thaws.
In `mm/truncate.c`, `invalidate_inode_pages2_range` runs `folio_lock(folio);` and `folio_wait_writeback(folio);` for each page in turn, and cannot skip one. So going around costs threads and time:
4 to 6 s for 1,000 modified pages on a machine that was 20 times overloaded. It stops at about a hundred modified pages. With more, a mapping can be stale until its host's truncate returns if:

- two hosts that both have modified pages truncate the file at once;
- the truncate takes over 15 s, or the meta leader is of the last release;
- the host does not own the file, and the truncate is refused, or must first apply earlier write-backs;
- a read on the same host gets a lease while the truncate is on its way to meta, and that lease's recall overtakes the reply.

**Test.** `test_a_mapping_does_not_outlive_its_hosts_lease` in `testing/regressions/test_stale_kernel_state.py`. Its case with a frozen
supervisor is expected to fail. `test_a_mapping_is_current_while_its_host_truncates_the_file` in `testing/regressions/test_mapped_stores.py` shows the truncate.
