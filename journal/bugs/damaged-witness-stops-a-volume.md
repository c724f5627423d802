# One witness with a damaged record stops a volume

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** All three servers were restarted, with one bit flipped in one drive's `positions` file. Every call then waited, and the status asked for a drive that was up, or for `catena trust --drives-are-current`.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** A witness with no record counts as unheard (`meta/src/drive_witnesses/hearing.rs`), so the other two are not enough, although the record cannot return.

**Fix.** A witness that answers with no record counts as gone, like an emptied drive. A majority must still be heard.

**Cost.** If that witness alone had the last position, and etcd has lost the change too, the loss goes unnoticed. No wait could have shown it.

**Test.** `test_a_volume_restarts_although_one_witness_has_a_damaged_record` in `testing/regressions/test_damaged_stores.py`.
