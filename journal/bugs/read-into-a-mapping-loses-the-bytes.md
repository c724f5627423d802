# A `read` into a shared mapping can lose the bytes

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** `file.readinto(memmap[a:b])` returned the full count, `msync` succeeded, and the file had zeros. A `stat` of the target
on the same host was enough.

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

Refusing every read that overlaps a drop would fail unrelated programs.

The mount cannot prevent such a drop. In `mm/truncate.c`, `folio_unmap_invalidate` unmaps the page, has it written back (`folio_launder`) and removes it, and never looks at its references.
In `fs/fuse/file.c`, `fuse_file_mmap` runs `invalidate_inode_pages2(file->f_mapping);` at every `mmap` of a file with `FOPEN_DIRECT_IO`, with no request.

**Such a loss now usually fails the next sync.** `splice` gives a pipe a reference to a cached page, which outlives the drop and shows what a read puts there later.
So during each write-back a thread of the mount opens the file, and splices those pages into a pipe. At each sync or close, a page that has been dropped and differs
from its write-back counts as dropped writes. The code is `mount/src/kernel/kept_pages.rs`.

The bytes are not put back. Nothing says when they arrived, and another host may since have written that range, even with the bytes that it had before, which no comparison shows.
Receiving the write-back itself with `splice` was ruled out: each pipe would have to hold a request of 16 MiB, and a crash between the pipe and the request slot would leave a caller waiting for ever.

That costs five more requests for a write-back, which `inotify` shows as an open and a read, for up to a twentieth of the time. It keeps up to 32 MiB of pages, which each sync or close hashes.
On an overloaded machine, 100 writes beside another host's constant stores took 23-30 s in their slow runs, against 22-24 s.
The loss is still silent:

- to loads and reads before that sync, and to a `rename` with no sync or close before it;
- before Linux 6.16, without root, or if the mount point is covered;
- if this host has punched a hole in the file since opening it for writing, because the kernel then changes pages by itself;
- if the splices have used up their time, which takes 0.1 s of modified pages or 0.5 s of unchanged ones;
- if the read ends only after another 32 MiB of write-backs or 60 s, or the serving process is replaced before the sync.

**Test.** The `test_a_read_into_a_mapping_*` cases and `test_a_hidden_callers_stalled_read_outlasts_the_drop_of_another_file` in `testing/regressions/test_mapped_stores.py`.
`test_a_direct_read_of_another_file_system_into_a_mapping_is_not_lost_in_silence` shows the failed sync. Its two neighbours, for a load and for a punched file, are expected to fail, and sometimes the hidden caller's case of
`test_reads_fill_a_mapping_while_another_host_keeps_reading_the_file`.
