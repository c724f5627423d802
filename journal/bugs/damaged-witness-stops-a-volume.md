# One witness with a damaged record stops a volume

**Status:** open. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** All three servers were restarted, with one bit flipped in one drive's `positions` file. Every call then waited, and the status asked for a drive that was up, or for `catena trust --drives-are-current`.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: a witness with no record counts as unheard (`meta/src/drive_witnesses/hearing.rs`), so the other two are not enough, although the record cannot return.

**Fix.** None has been built. Count it as gone, like an emptied drive.

**Test.** `test_a_volume_restarts_although_one_witness_has_a_damaged_record` in `testing/regressions/test_damaged_stores.py` is expected to fail.
