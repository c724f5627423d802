# Lost bytes that only a snapshot had were forgotten

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** After a restore a file lacked a chunk's end. It was snapshotted and deleted. The status was healthy even after `catena fsck`, and a copy that was restored from the snapshot could be synced.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** The lost range travels with the file's record. But the status and the hosts went by a row that lasted only while the original file was live.

**Fix.** The tree counts the records that list lost bytes, live or preserved (`meta/src/tree/totals.rs`), and the volume has lost files while there is one.

**Test.** `test_the_status_reports_lost_bytes_that_only_a_snapshot_has` in `testing/regressions/test_lasting_losses.py`.
