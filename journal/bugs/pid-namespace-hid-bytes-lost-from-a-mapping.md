# In a PID namespace, no sync reported the bytes that a mapping had lost

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A direct read of another file system [filled pages that had been dropped](read-into-a-mapping-loses-the-bytes.md). With the mount in a container, `msync` succeeded every time.

**Found by.** The regression tests, run under `unshare --pid`.

**Cause.** The mount keeps no pages of a file that may have a lease. `/proc/locks` omits the holders outside its PID namespace, so there it suspected every file.

**Fix.** It believes `/proc/locks` in any namespace (`mount/src/fuse/file_leases.rs`), since a process outside cannot open the mount's files.

**Cost.** The mount's `open` breaks a lease that `/proc/locks` omits: one that an outside process took on a descriptor that it was sent, or, in a namespace, one whose taker has exited.

**Test.** `test_a_read_into_a_mapping_is_not_lost_in_silence_in_a_pid_namespace` in `testing/regressions/test_mapped_stores.py`.
