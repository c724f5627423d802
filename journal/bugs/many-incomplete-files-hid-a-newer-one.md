# With over 256 incomplete files, a schedule deleted a file's last whole snapshot

**Status:** fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** A dead host had left unsynced lines in 300 logs. Later another host died while it rewrote a file in place. Four runs later that file was empty in every snapshot.

**Found by.** An outside test of the operator's tools.

**Cause.** A snapshot recorded only its first 256 incomplete files, and retention took every other file for whole, unless all 256 were left out.

**Fix.** From level 8 the record also has the numbers of up to 16,384 files, without paths. While a kept snapshot has more than its record identifies, the schedule deletes nothing, and an older such snapshot does not count as having any file in full.

**Cost.** About 12 bytes for each such file in each snapshot. A schedule that deletes nothing fails at the directory's 1,024 snapshots. The status warns from its first incomplete snapshot on.

**Test.** `a_files_last_snapshot_stays_however_many_other_files_are_incomplete`.
