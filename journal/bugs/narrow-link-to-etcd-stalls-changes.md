# A meta leader with a narrow link to etcd keeps its term, and changes stall

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The leader's links to etcd were limited to 1 Mbit/s, and one host made 2 MB of changes. Another host's `mkdir` had not returned after 45 s, and the healthy standby did not take over.
With such a burst every 3 s, calls waited 8.7 s at 3 Mbit/s and 16.6 s at 2 Mbit/s (one run each), and under 2 s at 20 Mbit/s. Nothing is lost. The previous release does the same.

**Found by.** An outside tester of the metadata service.

**Cause.** Inferred from the code. Renewals are small and get through, and nothing watches the progress of a commit. The commit is also sent again at each of its time limits, so up to 24 copies share the link.

**Fix.** None has been built. The leader could resign when a commit takes seconds although its renewals succeed. It must first know that a standby has a better link, or else a slow commit would never finish.
Until then, stop the leader's process, and the standby takes over.

**Test.** `test_a_standby_takes_over_from_a_leader_whose_link_to_etcd_is_too_narrow_for_its_changes` in `testing/regressions/test_stuck_leaders.py` is expected to fail.
