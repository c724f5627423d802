# `tar --sparse` on another host archived zeros

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host set a file's size and then filled it. For up to 5 s other hosts saw no blocks in it, so `tar --sparse` took it for one hole and exited with success.

**Found by.** An independent review of the clients.

**Cause.** The owner reported only its size and time, so filled holes did not count.

**Fix.** An owner that has filled a hole commits before it answers, [as for a larger size](seen-size-disappears.md).

**Test.** `test_tar_on_another_host_archives_what_was_written_into_a_hole` in `testing/regressions/test_write_guarantees.py`.
