# Controlling the size that the kernel remembers

**Summary.** The mount used to *estimate* its kernel's size for a file. Any `stat` could change that size or be ignored, so the mount kept every size that was possible,
watched threads in `/proc`, and carried on after 10 ms, 250 ms, 1 s or 5 s. A review traced ten open bugs to those estimates.
Now the size changes only when the mount means it to. A reply that would change it is voided, one function raises it, and a *settle* lowers it. When in doubt, the mount asks the kernel.

The decisions are in `mount/src/kernel/sizes.rs` and `refusals.rs`, the actions in `mount/src/adapter/sizes/`, and the settle in `mount/src/fuse/settle.rs`.

## The settle

A thread of the mount calls `fchownat(file, "", -1, -1)`. The kernel takes the inode lock and sends an empty `SETATTR`. Its arrival proves that earlier calls have finished.
The kernel always applies the answer, and the call returns only after the kernel has zeroed and dropped the pages. An error in place of an answer changes nothing, so the same call serves as a lock.

## Options

| Question | Options | Choice |
|---|---|---|
| Which size goes into the answer to a lookup, `chmod` or `link`? | The true one; the kernel's own | The kernel's own. No program sees it, and the kernel then touches no page. So those calls no longer keep a lease, or take turns with writes. |
| When is too large a size lowered? | At each truncate of another host; when a call would use it | When a page read, `lseek`, lock or `stat` meets it. Only too *small* a size misleads a call that sends no request. |
| Does an unanswered write hold the inode lock? | If it ends past the present size; if it ends past every size since the last settle that found no write in flight | The second. The model refutes the first in three calls: an asynchronous overwrite, a truncate that overtakes it, and a raise that the late truncate undoes. |
| Where is the last page dropped, so that stores past the end vanish? | In the raise; before this host's call changes the file | Before the change. A raise can come during a truncate, which holds up the drop's write-back, or in a read of that very page. Another host's growth has dropped all pages anyway. |
| How does a cut-off host keep `sendfile` from ending early? | It *inflates* the size to 2^62, 1.5 s before its lease ends | It holds the inode lock meanwhile only if the file has an appender, whose position would be 2^62. Calls behind that lock cannot be killed, and `close` is one. |
| Should the supervisor inflate for a frozen serving process? | | Not at first: the process may have frozen just before it answered an `lseek`, which would then give 2^62. [It does now](inflating-from-the-supervisor.md). |

## What failed

- **Lowering only under the lock.** A `pwrite` holds the lock while it waits for the page that `sendfile` is reading, and that read waited for the lock. Failing the read-ahead let the write go, but the next
  write came ahead of the settle, and `sendfile` gave `EINTR` in the first run of its test. The mount now puts up a *barrier*, which holds back the holder's request, and lowers the size with a `statx` of its own.
- **Leaving the zeroing to a truncate's answer whenever pages might exist.** Another host had extended the file again before the answer, and a mapping showed that write, then zeros, then the write.
  Such a truncate now raises the size first.
- **The next settle as the only proof that a truncate has finished.** By reading: a write can get the lock first, and wait for the very lease that is being kept. So the answered thread is watched too, but only for
  signs that it has left the call. No amount of time counts as one.
- **Tests that faked a starved thread in `/proc`** stopped meaning anything, because the mount saw that the lock was free. They now hold the lock too, with a write whose buffer is in a frozen mount.

## The model

`kernel/size_model.rs` runs the real state against a kernel that applies, delays or ignores each reply, in every order of the calls' steps. One run of every three calls beside another host's growth
had 3.3 million states and took about 70 s, and found nothing. The test keeps every pair, with the barrier added, and two of the triples. It finds four planted bugs.
