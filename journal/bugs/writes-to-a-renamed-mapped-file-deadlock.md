# Writes to a mapped file that another host renamed deadlocked the mount

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The file was mapped and modified through an older descriptor, and written through a newer one, by a dozen large writes or
256 asynchronous ones. They hung for ever on a healthy cluster, and so did other files' large writes.

**Found by.** An independent review of the mount.

**Cause.** The file has two FUSE nodes. Each write waits while the other node's pages are dropped. The drop waits for a write-back, which
needs the memory, or the kernel's background slots, that those writes hold.

**Fix.** A read or write waits for such a drop for a second at most.

**Test.** `test_large_writes_go_on_beside_a_mapping_of_a_renamed_file` and
`test_asynchronous_writes_go_on_beside_a_mapping_of_a_renamed_file` in `testing/regressions/test_mount_hangs.py`.
