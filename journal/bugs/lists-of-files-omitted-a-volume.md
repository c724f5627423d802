# `abandon` said that no file was affected when it could not ask a volume

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** With one volume's meta servers down, `catena abandon` said that no file had data on the lost chains, and `catena status
--lost-files` printed nothing and succeeded.

**Found by.** An independent review of the control plane.

**Cause.** The commands asked the volumes whose meta servers had announced themselves in the last 10 s.

**Fix.** The status lists every volume on record. `--lost-files` and `catena quota` fail if one cannot be asked, `abandon` says that it cannot name
the files, and `status --wait` waits for a leader of each.

**Cost.** A new field in the status.

**Test.** `test_no_list_of_files_leaves_out_a_volume_whose_meta_servers_are_down` in `testing/regressions/test_restores.py`.
