# Some partial faults stall calls without limit

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Calls waited for as long as the fault lasted if it was a host's own link to one server that was bad, if many servers' links were bad at
once, or if a link dropped packets while all links were saturated.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The manager tests only the servers' links, and took at most a sixteenth of them out of use. A lossy link had to lose three times as much as
the median link, and a path eight times as much as its ends, which is out of reach where congestion alone drops many packets.

**Fix.**

- A host hedges a read or a write that the network has held up for a second, through another member. If the hedge is four times quicker, the host avoids that link for 30 s.
  Hedges that prove nothing become rare, down to one in 32 s for each host, so saturated links get little more load.
- A link that has been stalled for ten seconds, while the links that it is compared with have room, leaves its chains unless half of all links have.
- A link or path is also suspected if, for eight seconds without a break, it loses a fifth of the packets that congestion leaves its peers.

[Many hung drives](many-hung-drives-stall-writes.md) no longer stall writes either.

**Still open.** Among saturated links, one that drops under a fifth of its packets stays in use, and so does a slow one that drops none. Healthy links differ
[by as much](../lossy-links.md#the-rule) there. Calls over such a link end, but in no stated time. The same holds if a host's links to all servers are slow.
We tried a limit of 12% in place of a fifth. The manager's model then found the link that drops a sixth, but it also took out the healthy link of
`a_saturated_link_keeps_its_chains_if_it_loses_a_little_more_than_its_peers_or_not_for_long`. That link loses 34% and the faulty one 33%, so no limit on the share alone can pass both tests.
The tests do not contradict each other, because the healthy link's loss breaks off after 37 s, and the faulty one must be found within 60 s. A second rule, of 12% for 45 s without a break, passed both.
It was not kept: the 45 s came from those two tests, we have not measured whether a healthy link can differ by 12% for so long, and a link below 12% would still stay in use.

**Cost.** A write that goes around a link crosses one more. The first hedges on saturated links are wasted: three hosts wrote 288 MiB over a network of 400 Mbit/s in 21.9 s, against 19.5 s (two runs each). No link was avoided or taken out in those runs.
That the manager's two new rules find faulty links has been tested only against its model of a network.

**Test.** `test_a_host_works_around_its_own_slow_link_to_one_server` and `test_a_host_reads_around_its_own_slow_link_to_one_server` in `testing/regressions/test_client_stalls.py`.
The second failed in half of its runs without the fix.
In `crates/manager/src/planner/tests/stragglers.rs`: `links_that_stall_for_long_beside_free_ones_leave_their_chains_however_many_they_are` and
`a_link_or_path_that_drops_packets_is_found_although_saturated_ones_drop_many_too`. `a_link_that_drops_a_sixth_of_its_packets_among_saturated_ones_is_found` is expected to fail.
