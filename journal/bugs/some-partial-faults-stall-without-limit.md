# Some partial faults stall calls without limit

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Calls wait for as long as the fault lasts if it is a host's own link that is bad, if more than a quarter of the drives hang at
once, or if a link drops packets while all links are saturated.

**Cause.** The manager tests only the servers' links, and takes only a part of the drives and links out of use. On saturated links it cannot tell a
faulty one from the rest.

**Fix.** Not yet attempted. Let a host route around its own slow link, as it does around a dead one, and replace a hung drive wherever its chain has
two healthy members.

**Test.** `test_a_host_works_around_its_own_slow_link_to_one_server` and `test_overwrites_go_on_while_three_of_eight_drives_hang` in
`testing/regressions/test_client_stalls.py`. The saturated links have no test here, because they need the rate-limited networks of
`testing/measure/full-links`.
