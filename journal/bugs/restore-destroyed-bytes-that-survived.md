# A restore destroyed bytes that had survived

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** After the backup, a file of 3 MiB lost its last 10 bytes and was appended to. After the restore all of it gave `EIO`, and `catena
restore finish` deleted its chunk.

**Found by.** An independent review of the control plane.

**Cause.** The end of a shortened chunk reads as zeros. The only way to make it an error was to take the whole chunk out of the layout.

**Fix.** The restore finds the chunk's length, and stores the bytes past it in the file's record as lost. Grants carry those ranges, and a client
refuses a read or a write that touches one. Snapshots keep them, and a truncation removes them. Meta refuses the calls of a client
that does not know the volume's format level, which would read those bytes as zeros.

**Cost.** A new kind of record, at format level 4. Until an upgrade is finalised, a restore still gives up the whole chunk. Zeros that were never
written, at the end of a chunk of a file that was fenced after the backup, cannot be told from lost bytes, and count as lost.

**Test.** `test_the_bytes_that_a_truncation_left_are_restored_and_the_rest_give_an_error` in `testing/regressions/test_restores.py`.
`test_random_restores.py` there restores backups in any order.
`a_client_that_would_read_lost_bytes_as_zeros_is_refused_once_they_can_be_stored` in `crates/meta/src/volume/tests/snapshots/mod.rs`.
