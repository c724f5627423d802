# A scan went on in an etcd that had gone back, and two other wrong assumptions about etcd

**Status:** fixed. **Kind:** wrong answer. **Area:** the stores.

**How it showed.** A scan at a revision that etcd had not reached went on at the newest one, so its pages could come from two histories. A server whose `store` omitted a member of etcd never warned of that member's death. And silent members could make a server miss the intact copy of a damaged value, and advise a restore.

**Found by.** Reading the code against etcd's behaviour.

**Cause.** etcd gives `OutOfRange` for a future revision as for a compacted one. The probes covered only the listed addresses. And the members were asked for a damaged value in turn, for 3 s each, at a revision that is kept for 5 s.

**Fix.** A scan expires if the newest revision is below its own. Each server compares etcd's list of members with those that answer it, and raises `etcd_member_unlisted`. All members are asked for a damaged value at once, and the page is read again if its revision has been compacted meanwhile.

**Test.** `a_scan_does_not_go_on_in_a_store_that_has_gone_back` in `crates/store/src/etcd/tests.rs`, and `test_the_status_names_a_member_of_etcd_that_a_servers_store_omits` in `testing/regressions/test_slips_in_settings.py`. No test forces the compaction between the two reads of a damaged value.
