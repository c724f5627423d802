# Other hosts see no blocks in a written file, so `tar --sparse` archives zeros

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host sized a file with `ftruncate` and wrote into it. For about 5 s other hosts saw `st_blocks` 0, and `tar --sparse` took the
file for one hole.

**Cause.** The owner reports only its size and time, so holes that it has filled are not counted.

**Fix.** Not yet attempted. While another client owns the file, report all of it as allocated.

**Test.** `test_tar_on_another_host_archives_what_was_written_into_a_hole` in `testing/regressions/test_write_guarantees.py`.
