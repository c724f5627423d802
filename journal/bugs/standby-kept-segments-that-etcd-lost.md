# A meta standby kept log segments that etcd had lost

**Status:** open. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A power cut cost etcd its last segments, which held only a dead host's locks, so the store was rightly accepted. A paused standby had read them. When it later led, a rename that was confirmed after the power cut was undone.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** A reader knew a segment by its number alone, and so skipped the new segments that had the lost ones' numbers.

**Fix.** None yet. A standby should compare the bytes of its last segment, and read the log again if they differ. A first attempt hung its test in three runs of seven.

**Test.** `test_a_standby_that_read_segments_which_etcd_lost_leads_with_every_confirmed_change` in `testing/regressions/test_outdated_metas.py`.
