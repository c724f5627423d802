# A mapping can stay stale on a host whose mount is frozen or dead

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Long after the host's lease had ended, and another host had overwritten and synced the file, a mapping still gave the old
bytes.

**Cause.** There are three. The drop of a file's pages waits behind the write-back of a modified page. After a crash, the new serving
process drops pages only once it has reached the cluster. While the serving process is frozen, nothing watches its lease.

**Fix.** A drop begins 2 s before the lease ends, and write-backs are answered at once while it lasts. The supervisor drops the pages of
open files when the serving process has died, or has not run by then. It goes around the pages that wait for a request.

A lease also goes back with its drop unfinished: after 60 s without a write-back, or after 0.25 s while this host truncates the file, because the kernel writes
no page back during a truncate (`fuse_set_nowrite`). One modified page then kept all later pages readable after another host's write, with no fault. The serving process now first goes around such pages too.

**Cost.** A truncate of a file with modified pages takes a thread for each page that it goes around, up to 1,024 in all, and up to about half a second more.

**What remains.** A load makes no request, so some process of the mount must run to stop it. Pages stay if the supervisor is frozen or
killed too, and for a moment after a whole machine thaws. Going around stops at about a hundred modified pages, and cannot unmap a page whose write-back has already begun.
So with more than that, a mapping can be stale until its own host's truncate returns. A truncate that kept its ownership, and went ahead of the calls that recall it, would end that case.
That needs a new request, and has not been tried.

**Test.** `test_a_mapping_does_not_outlive_its_hosts_lease` in `testing/regressions/test_stale_kernel_state.py`. Its case with a frozen
supervisor is expected to fail. So, in most runs, is the case of 2,000 pages in `test_a_mapping_is_current_while_its_host_truncates_the_file`, in `testing/regressions/test_mapped_stores.py`.
