# Replaced chunks were not kept for a backup that meta did not know of

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A file of 3 MiB had been in a snapshot. A backup was taken, an upgrade was finalised, and 15 bytes were appended.
After a restore of that backup, the only one, the whole file gave `EIO`. The same happened with a backup by the previous release's command,
and with the second restore of a backup that was taken with `--from-store`.

**Found by.** An outside tester of backup and restore.

**Cause.** Meta [keeps replaced chunks](append-after-a-backup-lost-older-bytes.md) only for the backups that it has recorded. It records none below format level 4,
and neither of those commands tells it.

**Fix.** Meta acts as if a backup had begun when a volume with files reaches level 4, when a volume is restored, and when a command of the previous release reads its log.

**Cost.** After an upgrade or a restore, the replaced chunks from before it are kept until three more backups are complete, or their file no longer needs a chunk there.
Meta cannot tell the previous release's `backup` from its `fsck`, so both count as failed backups, and release no chunks.

**Test.** `a_replaced_chunk_is_kept_for_a_backup_from_before_the_upgrade_was_finalised` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
`test_a_backup_that_has_been_restored_can_be_restored_again_after_an_append` in `testing/regressions/test_restores.py`.
