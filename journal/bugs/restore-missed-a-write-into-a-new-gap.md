# A restore missed a write into a gap that was newer than the writer's lease

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** Hosts filled slices of one file while a backup was taken. After the restore, a gap held bytes that had been written after the backup, and the file was not listed.

**Found by.** The simulator of files, in up to three of 1,000 seeds of its `slices` workload.

**Cause.** A chain records a write as a change in place if it begins below the size that its writer names. A shared writer named the size at its grant. If another host had extended the file since, a write past a chunk's last stored byte passed for an append.

**Fix.** A write that does not extend the file says so. If the file had no gaps at the grant, the writer first checks that the chunk still has its bytes from then, because the chain no longer can.

**Test.** `test_a_restore_finds_a_write_into_a_gap_that_is_newer_than_the_writers_lease` in `testing/regressions/test_restores.py`.
