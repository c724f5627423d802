# A small append beside other writers was lost with its host, if it followed that host's unfinished large one

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Several hosts appended to a log. On one, a small append returned while another program's large append had been in progress for half a second. That host then froze for longer than its lease.
The small record was dropped, although the meta leader had its bytes. The loss was reported.

**Found by.** The simulator of files in commit 3c45cc8b, once it checked that such an append is lost only together with the leader.

**Cause.** Only its writer has a large record's bytes. When meta drops such a record, it drops all of that host's later ones too, so that no record is missing from the middle of what a program wrote.

**Fix.** Beside another writer, a small append does not return early while a large record of its host precedes it in the backlog.

**Test.** `beside_another_writer_a_small_append_does_not_return_behind_its_hosts_large_one`, in `crates/meta/src/volume/tests/direct_appends.rs`.
