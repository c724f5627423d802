# A `read` into a shared mapping can lose the bytes

**Status:** kernel limit. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** `file.readinto(memmap[a:b])` returned the full count, `msync` succeeded, and the file had zeros. A `stat` of the target
on the same host was enough.

**Found by.** An independent review of the mount.

**Cause.** The kernel pins a read's buffer, and copies the reply into those pages later. `invalidate_inode_pages2` takes even a pinned page
out of the file. The mount had pages dropped at every `open`, and at every change of the modification time. So did any use of the file by another host.

**Fix.** Pages are no longer dropped at an `open` or a `stat`. From Linux 6.16 on, another host's read [has them written back, and drops none](../stores-across-hosts.md).

After a drop or a write-back, the mount inspects each thread's next read. If its buffer is in a mapping whose pages have been dropped meanwhile, the read fails with `EINTR` and can be repeated.
An asynchronous read's buffer cannot be found. But a pin marks the page as modified, so a drop must first write it back. If the caller maps the file, the mount holds that write-back until the read has been answered,
and then fetches the page again (`FUSE_NOTIFY_RETRIEVE`). A read that outlasts the hold fails with `EINTR` if the page has gone. The code is `mount/src/kernel/read_buffers.rs`.

On a badly overloaded machine, `test_reads_fill_a_mapping_while_another_host_keeps_reading_the_file` once reported a loss with `EIO`. It has not been reproduced. Reading the code shows one way to it.
A write-back between the pin and the reply leaves the page clean, and only the caller marks it as modified again, when it next runs. Drops waited for the reply alone, so one could take the filled page from a caller that had no core.
They now wait until that caller has run. In that test, the other host's reads also no longer drop anything.
With asynchronous reads, that test still gave `EIO` in one run of eight on two overloaded cores. A trace of every drop showed a recall that was answered under a cached lease, which no reader recalls.
So it had overtaken the grant of the ownership that it was for. Such a recall now waits up to 1 s for that grant, and the pages stay (`client/src/lease.rs`).
[Another fix](truncate-held-up-other-hosts.md) then made it 15 runs of 40, with three labs on each core: meta's prompt answer to a recalled owner overtook the grant, which was then ignored as older.
The client no longer applies that answer, and 48 runs of 48 had no drop. A grant is still ignored if it comes during a commit or behind the answer to a `stat`, so a rare drop remains.

**Cost.** While files are being written through mappings, reads on that host can take an inspection each, which reads the caller's `/proc/PID/maps`. A drop can wait 5 s for a stalled asynchronous read.

**The kernel's part.** Nothing tells the mount of a pin. `invalidate_complete_folio2` (`mm/truncate.c:574` in 6.12.124) removes a page and never looks at its references,
and `fuse_file_mmap` drops all pages at every `mmap`, with no request (`fs/fuse/file.c:2647`). Another host's write or writable mapping needs a drop too. Such a drop loses the bytes of:

- an `O_DIRECT` read of another file system, of which the mount hears nothing;
- an asynchronous read that is still pinning its buffer, and so has sent no request;
- a read whose buffer cannot be found, since it is asynchronous or its caller cannot be inspected, if a write-back has left its pages clean.

Refusing the last two was tried (52d0d4be), and undone: the mount cannot tell them from reads into ordinary memory, 86 of which gave `EINTR` in one run.
Failing the next sync on that suspicion would fail ordinary stores in the same way. So the mount reports only a loss that it has seen.
A [`write` on the same host](write-dropped-the-page-that-a-read-was-filling.md) is a case of its own.

**Reporting the loss.** `splice` gives a pipe a reference to a cached page, which outlives the drop and shows what a read puts there later.
At a write-back, a thread of the mount opens the file through the mount point, and *keeps* its pages in a pipe (`mount/src/kernel/kept_pages.rs`).
At first it did so only from an unchanged page on, which suggests a pin. That missed every read into pages that the program had modified.
A kept page that has been dropped, and differs from its write-back, fails the next sync with `EIO`. The bytes are not put back: nothing says when they arrived, so they could replace a later write.

Four threads filled 32 MiB with `O_DIRECT` reads of ext4, beside another host's reads. Without kept pages, 5 runs of 8 lost bytes in silence. With them none did, and 6 gave `EIO`.

A first version (c9f6bd8a) opened the file at every write-back. That broke a write lease (`F_SETLEASE`), so a program's own `msync` sent it `SIGIO`. FUSE is not told of leases,
so the mount now looks in `/proc/locks` first, which takes about 25 ms. A lease that is taken between that look and the open is still broken, as by any other open.

That look had two faults, each of which left pages unkept. It compared only inode numbers, so a lease in any other file system counted. And it had to end within the 2 s that a `splice` may take.
It now compares the device too, and has no time limit. Both were found by reading, after three tests had each failed once on a busy machine. Each gives a silent loss when forced, but those three failures were not reproduced.

Keeping takes up to 0.5 s at once, and a twentieth of the time after that. There are three such shares: for unchanged pages, for modified ones during the mount's own drop or a read whose buffer it cannot find, and for the rest.
They were one at first, and on an overloaded machine a test then lost bytes in silence, probably because one slow open for modified pages had used it up.
One slow write-back of an unchanged page now counts for at most an eighth of the burst, so that a busy host still keeps the pages after it.
Within its share, an `msync` takes those 25 ms longer. Another host's read behind 64 MiB of stored zeros took 2.3 s in a test build, and one behind random bytes, which are not kept, 1.7 s.
The file stays open for up to 1 s, or until a sync or a close. `F_SETLEASE` gives `EAGAIN` meanwhile, and `inotify` reports the open.

Receiving requests with `splice` would give a pipe the pages with no open, and was built too. But the mount cannot choose which request comes next, so every pipe must have room for 16 MiB.
Without `CAP_SYS_RESOURCE`, which the test machine lacks, a pipe of 32 MiB gave `EPERM`. With one of 1 MiB every receive gave `EINVAL`, and the mount ended. It has not been tried with that capability.

The loss is still silent:

- to loads and reads before the sync;
- if the buffer lies between holes that the program has punched inside pages;
- beyond that share of the time, or once 32 MiB of later pages have been kept;
- if the file has a lease, or the mount's process crashes before the sync, or is replaced before the read has ended;
- before Linux 6.16.

A plain `pread` can lose its bytes too, if the pages are replaced while the kernel pins them, as by a second `mmap`. Under a file lease that is silent.
An attempt to report such a page still missed the loss in 6 of 15 forced runs, and was not kept.

**Test.** The `test_a_read_into_a_mapping_*` cases in `testing/regressions/test_mapped_stores.py`. The `*_is_not_lost_in_silence` tests there show the report, and
`test_the_kernel_drops_the_pages_that_another_file_system_is_filling_at_a_second_mmap` pins the kernel's part.
`test_an_asynchronous_read_loses_its_bytes_if_its_pages_are_synced_and_then_dropped` pins it for the mount's own reads, and `test_a_crash_hides_the_loss_of_a_direct_read_of_another_file_system_into_a_mapping` pins a silent loss.
`test_reads_fill_a_mapping_while_another_host_keeps_reading_the_file` covers the recall.
`test_a_lease_in_another_file_system_hides_no_loss_of_a_read` and `test_a_slow_search_for_leases_hides_no_loss_of_a_read` cover the look in `/proc/locks`.
`test_stores_to_a_page_that_was_written_back_fail_no_sync` and the two tests of file leases check for harm.
