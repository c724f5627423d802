# `msync` through a read-only descriptor does not save other hosts' writes

**Status:** kernel limit. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One host had buffered a write. Another called `msync` on a mapping of a read-only descriptor, which succeeded. The first host died, and its write was gone.
`fsync` of that descriptor saves it.

**Found by.** The outside check of the promises.

**Cause.** Linux clears `VM_SHARED` in a mapping of a file that is not open for writing (`mm/mmap.c:412` in 6.12.124):

```c
if (!(file->f_mode & FMODE_WRITE))
        vm_flags &= ~(VM_MAYWRITE | VM_SHARED);
```

and `msync` calls the file system only for mappings that have that flag (`mm/msync.c:93`):

```c
if ((flags & MS_SYNC) && file && (vma->vm_flags & VM_SHARED)) {
```

No request comes. The same holds for every file system: on a local disk, such an `msync` does not save another process's writes either.

**Fix.** None is possible, since the mount cannot see the call. `mmap` sends no request either, so other hosts would have to write through while any host had the file open for reading.
Call `fsync` on the descriptor instead.

**Test.** `test_the_kernel_ends_msync_of_a_read_only_descriptor_without_asking_the_mount` in `testing/regressions/test_kernel_limits.py` shows that no request comes.
`test_msync_of_a_read_only_descriptor_leaves_a_local_disks_pages_dirty` there shows the same on ext4, and that `fsync` differs.
