# A meta standby kept log segments that etcd had lost

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A power cut cost etcd its last segments, which held only a dead host's locks, so the store was rightly accepted. A paused standby had read them. When it later led, a rename that was confirmed after the power cut was undone.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** A reader knew a segment by its number alone, and so skipped the new segments that had the lost ones' numbers.

**Fix.** Each page that a reader fetches begins with the segment that it read last. If the bytes differ, it reads the whole log again. The check after an election compares the bytes too.
A segment's header counts all bytes ever written, so two logs pass for one only if they have the same length and the same last changes. A chained checksum would exclude that too, but needs a new format.

**Cost.** A standby fetches one more segment, of at most 64 KiB, ten times a second.

**Test.** `test_a_standby_that_read_segments_which_etcd_lost_leads_with_every_confirmed_change` in `testing/regressions/test_outdated_metas.py`.
Its set-up used to hang under load, before it reached the bug: copying etcd's disks cost etcd an election, after which meta waits for the witnesses that the test has frozen. It now repeats that step.
