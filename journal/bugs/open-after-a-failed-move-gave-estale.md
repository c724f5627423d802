# `open` gave `ESTALE` after another host had renamed the file and moved its directory

**Status:** partly fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A host mapped a file. Another host renamed it, and moved its directory to another parent. While the first host was renaming unrelated files,
about three of four opens of the new path failed with `ESTALE`. The previous release does not do this.

**Found by.** An outside tester of the promises, with random calls and no faults.

**Cause.** The kernel repeats a call only once after `ESTALE`, and two things each used that up. The lookup had the kernel [move the directory](dot-dot-leads-to-the-old-parent.md),
which fails while any rename between directories runs. The repeated `open` was then refused, to give the new name to the FUSE node that had the pages.

**Fix.** A thread whose last move may have failed opens the node that it has found.

**Cost.** For up to 10 s, that thread's descriptors of renamed files can get an alias, and so separate pages. Not measured.

**What remains.** If several visible threads open the path at once, about one open in 300 still fails. A tester who attacked the fix found that.
By reading, one thread's move fails and another's then works. The first thread's repeated walk finds the directory in place, so the mount takes its move to have worked, and refuses its `open`.
A mark that only the thread's next `open` clears might close this, and has not been tried. Repeat the call.

**Test.** `test_a_renamed_file_in_a_moved_directory_can_be_opened_beside_renames` in `testing/regressions/test_stale_kernel_state.py`. The test after it, with four threads, is expected to fail.
