# A backup whose last request was retried counted as two

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** In a test of meta, one backup's completion arrived several times, as after a timeout or a failover, and each counted. The
[replaced chunks](append-after-a-backup-lost-older-bytes.md) of the backup before it could then be deleted, although those of the last two are to be kept. This was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** `KeepForBackup` raised the count of complete backups at every request.

**Fix.** A completion counts only if a backup has asked for chunks to be kept since the last completion.

**Test.** `a_backup_counts_once_however_often_its_completion_is_sent` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
