# Some partial faults stall calls without limit

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Calls wait for as long as the fault lasts if it is a host's own link that is bad, if many servers' links are bad at
once, or if a link drops packets while all links are saturated.

**Cause.** The manager tests only the servers' links, and takes only a part of them out of use. On saturated links it cannot tell a
faulty one from the rest.

**Fix.** Not yet attempted. Let a host route around its own slow link, as it does around a dead one. It must first tell that link from saturated ones,
on which sending a chunk again only adds to the load. [Many hung drives](many-hung-drives-stall-writes.md) no longer stall writes.

**Test.** `test_a_host_works_around_its_own_slow_link_to_one_server` in
`testing/regressions/test_client_stalls.py`. The saturated links have no test here, because they need the rate-limited networks of
`testing/measure/full-links`.
