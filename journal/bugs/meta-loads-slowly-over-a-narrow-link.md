# Meta never loaded its log, or committed a large batch, over a narrow link

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** At 1 Mbit/s to each member of etcd, a standby had not loaded a log of 1.4 MB after two minutes. Nor had a leader committed a batch of that size. Each needs 12 s of the link.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** An unanswered request was sent again every quarter of a second or so, and each copy was given up after 24 more. So the copies shared the link, and none could finish.

**Fix.** A large request is sent three times in that way (`store/src/etcd/client.rs`). The client then finds a member that answers a small request, and sends it one more copy.
It waits for that copy for as long as the member keeps answering small requests, up to five minutes.

The first attempt cancelled all 24 copies and then sent one, and did not help. TCP still delivers what has been written to a closed socket, and `ss` showed over sixty of those, with 1.4 MB each.

**Cost.** If three copies have gone unanswered, and the chosen member then falls silent too, the next copy comes after 2 s.

**Test.** `test_a_standby_loads_a_large_log_over_a_narrow_link` and `test_a_leader_with_no_standby_commits_a_large_group_over_a_narrow_link` in `testing/regressions/test_narrow_links.py`.
