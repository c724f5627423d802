# A mapping can stay stale on a host whose mount is frozen or dead

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Long after the host's lease had ended, and another host had overwritten and synced the file, a mapping still gave the old
bytes.

**Cause.** There are three. The drop of a file's pages waits behind the write-back of a modified page. After a crash, the new serving
process drops pages only once it has reached the cluster. While the serving process is frozen, nothing watches its lease.

**Fix.** A drop begins 2 s before the lease ends, and write-backs are answered at once while it lasts. The supervisor drops the pages of
open files when the serving process has died, or has not run by then. It goes around the pages that wait for a request.

**What remains.** A load makes no request, so some process of the mount must run to stop it. Pages stay if the supervisor is frozen or
killed too, and for a moment after a whole machine thaws. The supervisor needs a thread for each modified page that it goes around, and
stops at about a hundred of them. And a lease goes back before its pages have gone if the drop writes nothing back for 60 s, or for 0.25 s while this
host truncates the file: the kernel writes no page back during a truncate (`fuse_set_nowrite`).

**Test.** `test_a_mapping_does_not_outlive_its_hosts_lease` in `testing/regressions/test_stale_kernel_state.py`. Its case with a frozen
supervisor is expected to fail.
