# A drive that has lost writes, but kept its side files, vouches for those writes

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A power cut left one drive of a chain. It had lost its last writes, but kept its newer `volumes` file. After `catena trust --accept-data-loss`, an overwritten file gave its old bytes, and `fsck` listed nothing.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** A drive's age comes from that side file (`storage/src/target/lineage.rs`), which nothing ties to its log. The manager believes it (`manager/src/planner/departures.rs`), and so no earlier write is in doubt.

**Fix.** The `volumes` file ends with the drive's commit sequence, which earlier releases ignore. If the log is behind it, the drive reports no age.

**Cost.** If a chain resumes from such a drive alone, all its files that can be in doubt are.

**Test.** `test_a_drive_that_lost_writes_and_kept_its_side_files_does_not_vouch_for_them` in `testing/regressions/test_missed_doubts.py`.
