# A `read` into a shared mapping can lose the bytes

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** `file.readinto(memmap[a:b])` returned the full count, `msync` succeeded, and the file had zeros. A `stat` of the target
on the same host was enough.

**Cause.** The kernel pins a read's buffer, and copies the reply into those pages later. `invalidate_inode_pages2` takes even a pinned page
out of the file. The mount had pages dropped at every `open`, and at every change of the modification time.

**Fix.** Pages are no longer dropped at an `open` or a `stat`. After a drop or a write-back, the mount inspects each thread's next read. If
its buffer is in a mapping whose pages have been dropped meanwhile, the read fails with `EINTR` and can be repeated. No drop begins between
that check and the reply.

**Cost.** While files are being written through mappings, reads on that host can take an inspection each, which reads the caller's
`/proc/PID/maps`.

**What remains.** The bytes are still lost if the pages are dropped during a read that the mount cannot inspect: a hidden caller's, an
asynchronous one, or an `O_DIRECT` read from another file system. Another host's use of the file drops them, and so does another `mmap` on
this host. `struct fuse_read_in` has no address, and nothing tells the mount of a pin. Refusing every read that overlaps a drop would fail
unrelated programs, and would still miss a drop between the pin and the request.

**Test.** The four `test_a_read_into_a_mapping_*` cases and `test_reads_fill_a_mapping_while_another_host_keeps_reading_the_file` in
`testing/regressions/test_mapped_stores.py`. The hidden caller's case is expected to fail.
