# A `read` into a shared mapping can lose the bytes

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** `file.readinto(memmap[a:b])` returned the full count, `msync` succeeded, and the file had zeros. A `stat` of the target
on the same host was enough.

**Found by.** An independent review of the mount.

**Cause.** The kernel pins a read's buffer, and copies the reply into those pages later. `invalidate_inode_pages2` takes even a pinned page
out of the file. The mount had pages dropped at every `open`, and at every change of the modification time. Another host's use of the file
still drops them, and so does another `mmap` on this host.

**Fix.** Pages are no longer dropped at an `open` or a `stat`. After a drop or a write-back, the mount inspects each thread's next read. If
its buffer is in a mapping whose pages have been dropped meanwhile, the read fails with `EINTR` and can be repeated.

A hidden caller's read, or an asynchronous one, cannot be inspected. But a pin marks the page as modified, so a drop must first write it back.
The mount holds that write-back until the reads in progress have been answered, and then fetches the page again (`FUSE_NOTIFY_RETRIEVE`).
If the page is unchanged, a read may still be pinning, so page reads are first let finish. A read that outlasts the hold (5 s, or the lease) fails
with `EINTR`, but only if as many unchanged pages as it fills have been written back. The code is `mount/src/kernel/pinned_pages.rs`.

**Cost.** While files are being written through mappings, reads on that host can take an inspection each, which reads the caller's
`/proc/PID/maps`. A write-back can wait 10 ms if a page is unchanged, and up to 5 s for a hidden caller's stalled read of any file. Short needless holds take at most
a fifth of a drop's time: another host's read behind 64 MiB of stored zeros took 0.6-0.7 s, against 0.4-0.8 s. A drop that meets an unchanged page can let another 34 MiB of pages be read, and must drop those too.

**What remains.** `struct fuse_read_in` has no address, and nothing tells the mount of a pin. So the bytes can still be lost in a drop:

- if the read is an `O_DIRECT` read of another file system, of which the mount hears nothing;
- if a hidden or asynchronous read is still pinning its buffer when the hold ends. One thread that filled 32 MiB beside another host's constant reads
  lost a few pages in 3 runs of 16, and used to in most runs. With four threads, most runs still lose pages;
- if such a read begins in the pause after a needless hold, or stalls for over 5 s with a buffer that was already modified;
- if it waits for a lease for over 1 s, or for 20 ms if it reads the mapped file itself. It may then be waiting for the drop;
- for any such read before Linux 6.16, which can drop a page before its write-back has been answered.

On a badly overloaded machine, the visible caller's case of `test_reads_fill_a_mapping_while_another_host_keeps_reading_the_file` failed once: its `msync` reported such a loss with `EIO`.
We have not traced that, and do not know whether bytes were lost, or a read that had been refused and repeated was reported needlessly.

Refusing every read that overlaps a drop would fail unrelated programs.

The mount cannot prevent such a drop. In `mm/truncate.c`, `folio_unmap_invalidate` unmaps the page, has it written back (`folio_launder`) and removes it, and never looks at its references.
In `fs/fuse/file.c`, `fuse_file_mmap` runs `invalidate_inode_pages2(file->f_mapping);` at every `mmap` of a file with `FOPEN_DIRECT_IO`, with no request.

**Reporting the loss.** `splice` gives a pipe a reference to a cached page, which outlives the drop and shows what a read puts there later.
When a write-back has an unchanged page, a thread of the mount opens the file through the mount point, and *keeps* that write-back's pages and the following ones in a pipe (`mount/src/kernel/kept_pages.rs`).
A kept page that has been dropped, and differs from its write-back, fails the next sync with `EIO`. The bytes are not put back: nothing says when they arrived, so they could replace a later write.

Four threads filled 32 MiB with `O_DIRECT` reads of ext4, beside another host's reads. Without kept pages, 5 runs of 8 lost bytes in silence. With them none did, and 6 gave `EIO`.

A first version (c9f6bd8a) opened the file at every write-back. That broke a write lease (`F_SETLEASE`), so a program's own `msync` sent it `SIGIO`. FUSE is not told of leases,
so the mount now looks in `/proc/locks` first, which takes about 25 ms. A lease that is taken between that look and the open is still broken, as by any other open.

Keeping takes up to 0.5 s at once, and a twentieth of the time after that. Another host's read behind 64 MiB of stored zeros took 2.3 s in a test build, and one behind random bytes, which are not kept, 1.7 s.
The file stays open for up to 0.2 s, or until a sync or a close. `F_SETLEASE` gives `EAGAIN` meanwhile, and `inotify` reports the open.

Receiving requests with `splice` would give a pipe the pages with no open, and was built too. But the mount cannot choose which request comes next, so every pipe must have room for 16 MiB.
Without `CAP_SYS_RESOURCE`, which the test machine lacks, a pipe of 32 MiB gave `EPERM`. With one of 1 MiB every receive gave `EINVAL`, and the mount ended. It has not been tried with that capability.

The loss is still silent:

- to loads and reads before the sync;
- if the program had modified every page of the buffer since its last write-back, or had punched that range while the file was open;
- beyond that share of the time, or once 32 MiB of later pages have been kept;
- if the file has a lease, or the mount's process crashes before the sync, or is replaced before the read has ended;
- before Linux 6.16, without root, or with the `/proc` of a container, which omits other programs' leases.

**Test.** The `test_a_read_into_a_mapping_*` cases and `test_a_hidden_callers_stalled_read_outlasts_the_drop_of_another_file` in `testing/regressions/test_mapped_stores.py`.
The two `*_is_not_lost_in_silence` tests there show the report, and each has a case that is expected to fail. So is `test_a_direct_read_of_another_file_system_into_a_mapping_survives_a_drop`, and sometimes the hidden caller's case of
`test_reads_fill_a_mapping_while_another_host_keeps_reading_the_file`. `test_stores_to_a_page_that_was_written_back_fail_no_sync` and the two tests of file leases check for harm.
