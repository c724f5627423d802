# One append after a backup lost the older bytes of a file that was ever in a snapshot

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A file of 3 MiB had been in a snapshot. After a backup, 16 bytes were appended. After the restore the whole file gave `EIO`.

**Found by.** An independent review of meta.

**Cause.** A write replaces a frozen chunk with a copy, and meta deleted the old chunk, which the backup named. A write across the end of a file, or
to an unhealthy chain, can replace a chunk too.

**Fix.** `catena backup` tells each volume that a backup may name its chunks. Meta then keeps those that writes replace, until two newer backups are
complete or the file no longer has a chunk there. We did not let the restore adopt the copy, because it cannot tell a copy from a chunk that was
written after a truncation, or that was never committed.

**Cost.** The kept chunks take space, and no quota counts them. A new request, and two new kinds of record at format level 4. In a backup older than
the last two, such a chunk is still listed as damaged.

**Test.** `test_an_append_after_a_backup_costs_a_file_that_was_once_in_a_snapshot_nothing` in `testing/regressions/test_restores.py`.
`a_replaced_chunk_is_kept_for_the_last_two_backups_and_only_while_the_file_has_its_copy` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
