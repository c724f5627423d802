# `lseek` to the end gave the size from before another host's truncate

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host mapped a file, a second overwrote it, and a third shortened it. After the truncate had returned, `lseek(SEEK_END)` on the first gave the old size
in up to 6% of the tries. It did so in half of them if that host's serving process crashed after the truncate. A write at that position left a gap of zeros.

**Found by.** An outside tester of the clients.

**Cause.** `lseek` sends `GETATTR`, and then uses the remembered size. The kernel ignores the reply if pages have been dropped, or another reply applied, since it asked.
The mount raised a remembered size that was too small, but no notification lowers one.

**Fix.** If the kernel remembers too large a size, the mount calls `statx` on the file itself until the kernel has applied a reply, and only then answers (`mount/src/adapter/seeks.rs`).
It does so only for a `GETATTR` that names an open file, which those of `stat`, and so its own, do not.

The bug remains where the mount [cannot open its own files](old-mode-is-used-after-chmod.md), as without root or if the mount point is covered. By reading, it also remains during a handover,
and if the `statx` makes no progress for a second. An error would be no better there: the mount cannot tell whether the kernel will ignore the reply, and programs do not repeat `lseek`. `fstat` gives the right size.

**Cost.** `lseek` to the end takes about 0.5 ms, up from 0.04 ms, once another host has shortened the file, any host has shortened it while it was mapped here, or the serving process has been replaced.
That can last until the kernel forgets the file.

**Test.** `test_a_seek_finds_the_end_of_a_shortened_file_whose_pages_are_being_dropped` in `testing/regressions/test_remembered_attributes.py`, which is expected to fail with a covered mount point, and the test after it.
