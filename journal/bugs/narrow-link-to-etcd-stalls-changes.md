# A meta leader with a narrow link to etcd keeps its term, and changes stall

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The leader's links to etcd were limited to 1 Mbit/s, and one host made 2 MB of changes. Another host's `mkdir` had not returned after 45 s, and the healthy standby did not take over.
With such a burst every 3 s, calls waited 8.7 s at 3 Mbit/s and 16.6 s at 2 Mbit/s (one run each), and under 2 s at 20 Mbit/s. Nothing is lost. The previous release does the same.

**Found by.** An outside tester of the metadata service.

**Cause.** Renewals are small and got through, and nothing watched the progress of a commit. The commit was also sent again at each of its time limits, so up to 24 copies shared the link.

**Fix.** A leader whose commit is a second late writes its size to etcd. Each standby then times a transaction of that size, and the leader hands over to one that was four times as fast (`crates/store/src/etcd/trials.rs`).
Simply resigning was rejected: if etcd itself is slow, or every link is narrow, no leader would ever finish a commit. A large request is also repeated ever less often while etcd answers small ones.

**Test.** `test_a_standby_takes_over_from_a_leader_whose_link_to_etcd_is_too_narrow_for_its_changes` in `testing/regressions/test_stuck_leaders.py`.
