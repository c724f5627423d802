# `open` gave `ESTALE` after another host had renamed the file and moved its directory

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A host mapped a file. Another host renamed it, and moved its directory to another parent. While the first host was renaming unrelated files,
about three of four opens of the new path failed with `ESTALE`. The previous release does not do this.

**Found by.** An outside tester of the promises, with random calls and no faults.

**Cause.** The kernel repeats a call only once after `ESTALE`, and two things each used that up. The lookup had the kernel [move the directory](dot-dot-leads-to-the-old-parent.md),
which fails while any rename between directories runs. The repeated `open` was then refused, to give the new name to the FUSE node that had the pages.

**Fix.** A renamed file [keeps its node](../one-node.md), so the mount no longer refuses the `open`.

**Test.** `test_a_renamed_file_in_a_moved_directory_can_be_opened_beside_renames` in `testing/regressions/test_stale_kernel_state.py`, and the test after it.
