# A file that a restore had put in doubt could be read just afterwards

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A test expects `EIO` from a file that a restore has put in doubt. In one run the read succeeded. No release has this bug.

**Found by.** CI.

**Cause.** By reading: a host asks about a doubt only if its chain's version announces one, and a replica serves the old version until its next grant.
The restore used to end with a wait of one storage lease, for its fence. When [the fence moved ahead of the survey](write-lands-after-a-restores-survey.md), nothing was left to wait for the announcement.

**Fix.** The restore waits for one storage lease after it has announced its doubts.

**Cost.** 2.5 s for a restore that finds an overwritten chunk.

**Test.** No test forces the race. `test_a_restore_keeps_the_bytes_before_a_cut_although_the_file_has_grown_again` in `testing/regressions/test_restores_beside_writers.py` met it by chance.
