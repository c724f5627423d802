# `lseek` to the end gave the size from before another host's truncate

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host mapped a file, a second overwrote it, and a third shortened it. After the truncate had returned, `lseek(SEEK_END)` on the first gave the old size
in up to 6% of the tries. It did so in half of them if that host's serving process crashed after the truncate. A write at that position left a gap of zeros.

**Found by.** An outside tester of the clients.

**Cause.** `lseek` sends `GETATTR`, and then uses the remembered size. The kernel ignores the reply if pages have been dropped, or another reply applied, since it asked.
The mount raised a remembered size that was too small, but no notification lowers one.

**Fix.** If the kernel remembers too large a size, the mount calls `statx` on the file itself until the kernel is seen to have the true one, and only then answers (`mount/src/adapter/sizes/lower.rs`).
That works with a covered mount point too. If the kernel ignores 1,024 such replies, `lseek` gives `EIO`.

**Test.** `test_a_seek_finds_the_end_of_a_shortened_file_whose_pages_are_being_dropped` in `testing/regressions/test_remembered_attributes.py`, and the test after it.
