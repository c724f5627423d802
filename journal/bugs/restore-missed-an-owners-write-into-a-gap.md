# A restore missed a write into a gap that the file's owner had made

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One host wrote a file with a gap, synced it, and filled the gap after a backup. After the restore, the gap held those later bytes, and the file was not listed.

**Found by.** The simulator of files.

**Cause.** As for [a shared writer](restore-missed-a-write-into-a-new-gap.md): an owner told the chain the size at its grant, so a write past a chunk's last stored byte passed for an append.

**Fix.** An owner's write that begins below the end of the file's gaps says that it lies inside the file.

**Test.** `test_a_restore_finds_a_write_into_a_gap_that_its_owner_has_synced` in `testing/regressions/test_restores.py`.
